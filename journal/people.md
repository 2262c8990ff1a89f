# People, and credentials that expire

A platform team would not hand a long-lived secret to each engineer. They have an OpenID Connect issuer, and groups there.

## Checking a token

The library, `coreos/go-oidc`, does discovery and checks the signature, the issuer and the times. `x/oauth2` does the sign-in.

The first plan was to use the library's cache of keys too. Its source ruled that out, for three reasons:

| It | So |
|---|---|
| fetches only when a signature fails | a key that was withdrawn after a leak counts until somebody sends a token with another |
| fetches for every bad signature | a stranger decides how often the issuer is asked |
| flattens its errors into text | an issuer that is down looks like a forged token, and a sender drops its data on 401 |

So a node holds one set of keys that never changes, and replaces it every minute. A token that fails against it waits for a fetch
that began after the token arrived, and all such tokens share one fetch a second. That gives one rule: **only fresh keys can say that a signature is wrong.**
If there are none within 3 s, the answer is 503. The price is that a forged token also gets 503 while the issuer is down.

Keeping the keys in the bucket would let a node start while the issuer is down. It was not built: it would be one more object that an old copy could take back.

| On one core of a busy machine, three runs | Time | Allocations |
|---|---|---|
| a stored secret | 233 to 255 ns | 0 |
| a token, with its RSA-2048 signature | 69 to 93 µs | 214 |
| a token that is remembered | 0.77 to 0.90 µs | 0 |

A request is identified twice, once for its connection's memory and once for its route. At 2,000 queries a second that would be 0.3 cores
without the memory, and is 0.003 with it. Most of the rest is the SHA-256 of the token, by which it is found, so that the time of a lookup tells nothing of another's token.
An entry names the keys and the policy that it was checked under. So nothing has to empty the memory, and no change can be missed.

## Groups

A group is a credential without a secret, so it has the same checks, listing and selectors. The trap is to add up a person's rights and tenants separately:
a manager of one tenant who may read another would then manage both. So a person is resolved for the right that a route needs, from only the groups that give it.

Adding a group again for a tenant that it has is refused. Otherwise an operator who meant to narrow it would get the union, which is the old, wide grant.

Revocations already guard credentials against an old copy of the policy. Groups and the issuer join that list, each by a hash of all that it allows, so any change revokes what went before.
A restore drops them with the credentials, for the same reason.

## Signing in

| Option | Why not, or why |
|---|---|
| A session cookie from the node | Browsers send cookies by themselves, and so far no other site can use a visitor's credential |
| The page talks to the issuer | Its policy forbids other origins, issuers would need CORS, some demand a client secret, and a page on plain HTTP has no SHA-256 |
| **The page keeps the state, and a node trades the code** | Any node can take any step. The token then travels exactly as a secret does |

Keycloak's tokens last five minutes by default, so the page renews them, and a live view goes on from its cursor with each new one.

The first version was a folder of `access`. The test of layers refused it, since nothing that low may speak HTTP. Now the guard only has a hook for tokens.
