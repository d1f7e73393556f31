package placement

// LowSpaceHeader is set in every response of a node of the built-in store whose disk is nearly full.
const LowSpaceHeader = "Spate-Low-Space"

// FreeSpaceHeader has the number of bytes that such a node can store before it refuses PUTs, if that is below MaxReportedFreeBytes.
const FreeSpaceHeader = "Spate-Free-Bytes"

// MaxReportedFreeBytes is the limit of FreeSpaceHeader.
const MaxReportedFreeBytes = 1 << 30
