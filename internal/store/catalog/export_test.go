package catalog

// AsLaterBuild runs f as a build that knows one more format.
func AsLaterBuild(f func()) {
	steps = append(steps, step{name: "later"})
	defer func() { steps = steps[:len(steps)-1] }()
	f()
}
