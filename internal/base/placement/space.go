package placement

// LowSpaceHeader is set in every response of a node of the built-in store whose disk is nearly full.
const LowSpaceHeader = "Spate-Low-Space"
