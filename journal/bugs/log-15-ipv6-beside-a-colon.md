# LOG-15: `|= ip(...)` missed an IPv6 address beside a colon

Status: limit

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** It missed `from 2001:db8::1: 11: Bye` and `peer:2001:db8::1`.

**Cause.** Each whole run of hex digits and colons was parsed as one address.

**Fix.** The run is also tried without a leading colon and the end of the word before it, and without a last colon and the port or the start of a word after it.
A run that is itself an address, such as `add:2001:db8::1` or `2001:db8::1:80`, is taken as that: nothing tells the two readings apart.

**Tests.** `TestAnIPFilterFindsAnAddressBesideAColon` and `TestAnIPv6AddressIsFoundAmongPunctuation`.

**Cost.** Up to four tries for a run, in place of one.

**Tried against the fix.** It still missed an address beside a word of hex letters (`added:2001:db8::1`, `2001:db8::1:added`), or beside dots (`source.2001:db8::1`, `2001:db8::1...done`). Now a dot belongs to a run only between digits, and what is too long for a group is a word. `TestAnIPv6AddressIsFoundAmongPunctuation` has these cases, and was seen to fail on them.

That in turn missed an address beside a dotted name whose nearest part is hex (`host.db:2001:db8::1`, `2001:db8::1:db.host`). A word may now go on across one dot. The same test has these cases, and failed on them.

**Why no fix is possible** for the rest. `ip("2001:db8::1")` misses `2001:db8::1:80` and `add:2001:db8::1`. These two histories store the same line, `to 2001:db8::1:80`:

1. A program connects to port 80 of `2001:db8::1`, and logs that without brackets.
2. A program connects to the host `2001:db8::1:80`.

The filter must pass the first and not the second. Pail reads the longest valid address. `TestBugAnIPFilterFindsAnIPv6AddressWhoseNeighboursCouldBePartOfIt` in internal/logs shows it.
