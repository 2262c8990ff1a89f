# narrow-1: a selector with a dotted name hid spans, and showed the same team's lines and series

Status: fixed

**Found by** a model that tested narrowed reads on real nodes.

**How it showed.** The manual offers `"k8s.pod.name"` in a selector. A reader with `{"k8s.namespace.name"!="pay"}` saw none of that namespace's spans, and all of its lines and series. A retention for `{"k8s.namespace.name"="audit"}` was accepted, and kept no line.

**Cause.** OTLP's names are stored with underscores in logs and metrics. So the dotted name was empty in every row there.

**Fix.** A row that lacks a name is asked for the name with underscores (`signal/narrowing.go`). Refusing such names was shorter, but remote write can store them as they are.
No index judges such a matcher, so it costs what a union over several labels does.

**Test.** `TestASelectorThatNamesAnAttributeAsItWasSentHidesItsRowsInEverySignal`, and a dotted name in the filter's property test.
