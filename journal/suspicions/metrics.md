# Suspicions about metrics

- **The OTLP translator ignores `zero_threshold`.** It did: see PQL-1. `TestSumsOfHistogramsAreThoseOfAPlainModel` sends thresholds by OTLP, and finds them in the answer.
- **Adding two wide histograms takes quadratic time that nothing can stop.** It did: see PQL-3. `TestAddingWideHistogramsEndsNearItsTimeout` and `TestNoOperationOnManyWideHistogramsOutlastsItsTimeout` were run again, and pass.
- **A costly scan of a warming shard makes other tenants wait.** It did: see PQL-7.
