package layout

import (
	"regexp"
	"strings"
)

// Directories within the prefix of a cluster.
const (
	HistoryDirectory = "_history/"
	BranchDirectory  = "_branch/"
)

// FirstBranchNode is the first node ID of every branch. A file of a lower one belongs to the parent.
const FirstBranchNode = 1_000_000_000

var branchPrefixPattern = regexp.MustCompile(`^(|.*/)` + BranchDirectory + `[^/]+-[0-9a-f]{16}/$`)

// GetBranchPrefix returns the prefix of a branch, relative to that of its parent.
func GetBranchPrefix(id string) string { return BranchDirectory + id + "/" }

// Location maps the object names of a cluster to the keys of a bucket.
type Location struct {
	// Prefix is empty or ends with a slash.
	Prefix       string
	parentPrefix string
}

// NewLocation returns the location of the cluster at prefix.
func NewLocation(prefix string) Location {
	if match := branchPrefixPattern.FindStringSubmatch(prefix); match != nil {
		return Location{prefix, match[1]}
	}
	return Location{prefix, prefix}
}

// IsBranch reports whether the prefix is that of a branch.
func (l Location) IsBranch() bool { return len(l.parentPrefix) < len(l.Prefix) }

// GetReadKey returns the key from which name is read. Writes, deletions and listings always use Prefix, so a branch cannot change its parent.
func (l Location) GetReadKey(name string) string {
	if l.IsBranch() && strings.Contains(name, string(File)) {
		if node, _, isFile := File.ParseName(name); isFile && node < FirstBranchNode {
			return l.parentPrefix + name
		}
	}
	return l.Prefix + name
}
