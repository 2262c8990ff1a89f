version: "2"
run:
  build-tags: [interop, seaweedfs, large, speed, bugs]
linters:
  default: standard
  exclusions:
    paths: [node_modules]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
