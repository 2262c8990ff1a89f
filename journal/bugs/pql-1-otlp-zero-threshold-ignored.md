# PQL-1: the zero threshold of an OTLP exponential histogram was lost

Status: fixed

**Found by** whom was not recorded.

**How it showed.** A point with a zero threshold of 16 was stored with one of 1e-128. So what it counted between -16 and 16 was read as about 0.

**Cause.** Prometheus's translator does not read the field.

**Fix.** The decoder puts the point's threshold in the translated histogram. A point without one keeps Prometheus's 1e-128.

**Test.** The OTLP cases of `TestSumsOfHistogramsAreThoseOfAPlainModel` fail without the fix.

**Cost.** None. Points that were stored before have lost their threshold for good.
