package history

import (
	"maps"

	"spate/internal/engine/nodestate"
	"spate/internal/objstore/layout"
)

// Pin is the reason to keep a file or a checkpoint that the running cluster no longer needs.
type Pin int

// The reasons, of which GetPin returns the last that applies.
const (
	Unpinned Pin = iota
	PinnedByHistory
	PinnedByBranch
)

type objectID struct {
	isCheckpoint   bool
	node, sequence uint64
}

func getObjectID(file *nodestate.File) objectID {
	return objectID{node: file.Node, sequence: file.Sequence}
}

func newFileSet(files []*nodestate.File) map[objectID]bool {
	set := make(map[objectID]bool, len(files))
	for _, file := range files {
		set[getObjectID(file)] = true
	}
	return set
}

// pins holds the contents of the bases and of the branches' file lists, which are immutable and so are read once.
type pins struct {
	// loadedBases is a set of versions, and lastBases holds for each object the highest of them that needs it.
	loadedBases   map[uint64]bool
	lastBases     map[objectID]uint64
	ingestedFiles map[objectID]bool
	// inheritedFiles is keyed by the IDs of the READY branches.
	inheritedFiles map[string]map[objectID]bool
	branchCount    int
	// IsSuspended is set while a branch is being created, which may read any file, checkpoint or pack.
	IsSuspended bool
	// ReleaseCount rises with each pin that ends.
	ReleaseCount uint64
}

func newPins() pins {
	return pins{loadedBases: map[uint64]bool{}, lastBases: map[objectID]uint64{}}
}

// GetPin takes layout.File or layout.Checkpoint.
func (p *pins) GetPin(kind layout.Kind, node, sequence uint64) Pin {
	id := objectID{kind == layout.Checkpoint, node, sequence}
	for _, files := range p.inheritedFiles {
		if files[id] {
			return PinnedByBranch
		}
	}
	if p.lastBases[id] != 0 || p.ingestedFiles[id] || p.IsSuspended {
		return PinnedByHistory
	}
	return Unpinned
}

// GetBranchCount returns the number of READY branches.
func (p *pins) GetBranchCount() int { return p.branchCount }

func (p *pins) pinBase(base *Base) {
	pinObject := func(id objectID) { p.lastBases[id] = max(p.lastBases[id], base.State.Version) }
	for _, file := range base.Files {
		pinObject(getObjectID(file))
	}
	for _, node := range base.State.Nodes {
		pinObject(objectID{true, node.Id, node.Checkpoint.GetSequence()})
	}
	p.loadedBases[base.State.Version] = true
}

// releaseBases ends the pins of the bases before retained.
func (p *pins) releaseBases(retained []*BaseEntry) {
	if len(retained) == len(p.loadedBases) {
		return
	}
	p.ReleaseCount += uint64(len(p.loadedBases) + len(p.lastBases))
	clear(p.loadedBases)
	for _, entry := range retained {
		p.loadedBases[entry.Version] = true
	}
	maps.DeleteFunc(p.lastBases, func(_ objectID, version uint64) bool { return len(retained) == 0 || version < retained[0].Version })
	p.ReleaseCount -= uint64(len(p.loadedBases) + len(p.lastBases))
}

func (p *pins) setIngestedFiles(files []*nodestate.File) { p.ingestedFiles = newFileSet(files) }

func (p *pins) setInheritedFiles(next map[string]map[objectID]bool) {
	for id, files := range p.inheritedFiles {
		if next[id] == nil {
			p.ReleaseCount += uint64(len(files))
		}
	}
	p.inheritedFiles = next
}
