package draft

import "spate/internal/cluster"

// SetWitnesses replaces the witness set, which the caller has revoked. Without members there is no set.
func (d *Draft) SetWitnesses(members []*cluster.Witness) {
	d.Witnesses, d.IsChanged = nil, true
	if len(members) > 0 {
		d.Witnesses = &cluster.WitnessSet{Id: d.allocateEpoch(), Term: d.Term, Members: members}
	}
}
