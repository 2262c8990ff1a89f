# blind-1, blind-2: a proxy's 502 was taken for a hidden status, and its hanging up was not

Status: fixed

**Found by** a model that tested the built-in alert.

**How it showed.** A real Alertmanager was restarted behind a proxy that lets everything through, while a short alert ended. No page was lost, but `PailRuleBlind` paged with `status_hidden`.
Behind a proxy that closes the connection of each `GET`, it did not page, though a restart could have swallowed an alert there.

**Cause.** The write-off went by the kind of the status's error, and was made before the end was sent. Any reply without a start counted as hidden, even if the end then failed too and was tried again with the status. No failed connection counted.

**Fix.** An alert is written off if Alertmanager has accepted its end, and the status has failed both before and after that (`rules/restart.go`). A first try went by the failure before alone. The oracle showed that this paged when Alertmanager came back between the two requests.

**Tests.** `TestAnAlertmanagerThatIsDownBehindAProxyHidesNoStatus` and `TestAProxyThatHangsUpOnTheStatusHidesIt`, which both failed before.

**Cost.** One more request for a hidden status, for each batch with a young end. A status that always takes over a second shows only in the log. That second includes the wait for other tenants' requests, so a timeout proves nothing about the proxy.
