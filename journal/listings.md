# A listing is a hint
