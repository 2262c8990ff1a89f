# Cheap graphs

## Warnings of a graph that is refreshed

A refresh must have the warnings of the whole span. So a graph is kept only while no series has the first sign of two senders, which takes six samples at most.
