# LOG-6: `| json first="errors[0]"` returned another field's value

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** On `{"errors":null,"tags":["prod"]}` it gave `prod`.

**Cause.** `jsonparser.Get` goes on to the next array when a key's value is none. It also takes the key `"[0]"` for an index.

**Fix.** `Row.follow` takes a path a step at a time, and checks at each that the value is an array or an object. It still reads only as far as the value, so a line that was cut short gives the fields before the cut.

**Tests.** `TestAJSONIndexDoesNotTakeAnotherFieldsValue`, and `TestAJSONPathFindsWhatGosDecoderDoes`, which compares 50,000 random lines and paths with `encoding/json`.

**Cost.** None known.
