# TES-9: an ingester that was cut off took about 2 s to flush by itself, and its test failed now and then

Status: fixed

**Found by** runs of `TestAFewThatAreCutOffFromACrowdSendTheirClientsToIt`, which failed now and then.

**How it showed.** lab/sim `TestAFewThatAreCutOffFromACrowdSendTheirClientsToIt` allows such a write 2 s. It failed in 1 of 20 runs at c82c954, and in 7 of 40 once lanes were registered twice.

**Cause.** The ingester asked eight others for a turn, one after another, before it went alone. That took 1.85 to 2.1 s.

**Fix.** It asks six. In 50 runs the write took 1.19 to 1.37 s. The test is unchanged.

**Cost.** If the first six of a zone die together, their senders flush alone for 3 s. That took eight before.

**Tried against the fix.** The first five, six or seven of a zone's sixteen ingesters died in silence, drained, or lost the bucket, under ten writes a second. None was refused or lost, and the slowest took 1.5 s.
