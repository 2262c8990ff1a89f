# clients-4: the commands and the Go client drop an answer's warnings

Status: fixed

**Found by** a model that tested the clients and connectors. `pail query` printed the rate of two mixed senders, without the API's warning.

**Cause.** The client decoded only `data`.

**Fix.** Warnings and infos go to `Config.Warn`, which the commands print. An OTLP reply that warns and rejects no row goes there too. It used to be an error, which invited a second write.

**Test.** `TestWarningsArePassedOn`.

**Cost.** A program that sets no `Warn` gets lines in its log.
