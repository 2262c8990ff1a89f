# page-11: some graphs mislead

Status: fixed

**Found by** a model that compared the web page with the API. Two series near a billion show "1G" everywhere. "Show only this series" carries over to a new query. A gauge named `queue_count` is first drawn as a rate. A service with a slash in its name becomes two.

**Cause.** Every number had four digits, the legend's choice stayed in the address, and a metric's type and a job's service were guessed from one name alone.

**Fix.** The legend and the tooltip give every digit from 10,000 on, and an axis as many as tell its ticks apart. A new query shows all its series.
A name that ends in `_count` or `_sum` is drawn as a rate only if its partner exists. A job belongs to the longest name at its end that logs or traces also have.

**Test.** One for each, in web/test/metrics.js and services.js.

**Cost.** None. A service that sends only metrics is still named by what follows its job's last slash.
