package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"spate/internal/rpc"
)

const (
	methodStart rpc.Method = 128 + iota // AgentRequest, AgentState
	methodStop                          // AgentRequest, AgentState
	methodList                          // AgentRequest, AgentState
)

const (
	// listTimeout bounds the delay that one unresponsive agent adds to every scaling decision.
	listTimeout = 250 * time.Millisecond
	// agentTimeout is how long the instances of an unresponsive agent still count as running.
	agentTimeout = 10 * time.Second
	// changeTimeout bounds the delay that an agent adds if it becomes unresponsive during a start or a stop.
	changeTimeout = 5 * time.Second
	// faultMemory is how long the fault of an instance counts against its agent.
	faultMemory = 5 * time.Minute
	// For slownessMemory, a slow agent counts as running slowInstanceCount more instances. At 1 or more, other machines would get
	// so many that they become slow too. See journal/decisions/slow-machine.md.
	slownessMemory    = 30 * time.Second
	slowInstanceCount = 0.5
)

var instanceName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// RegisterAgent lets controllers run up to capacity instances of host. zone may be empty.
func RegisterAgent(handlers *rpc.Handlers, host Provisioner, capacity int, zone string) {
	var startMu sync.Mutex
	list := func(ctx context.Context, _ *AgentRequest) (*AgentState, error) {
		instances, err := host.List(ctx)
		state := &AgentState{Capacity: uint32(capacity), Zone: zone}
		for _, instance := range instances {
			state.Instances = append(state.Instances, &AgentState_Running{Name: instance.Name, AgeNanos: int64(time.Since(instance.StartedAt))})
		}
		return state, err
	}
	handleChange := func(method rpc.Method, change func(ctx context.Context, name string) error) {
		rpc.Handle(handlers, method, func(ctx context.Context, request *AgentRequest) (*AgentState, error) {
			if !instanceName.MatchString(request.Name) {
				return nil, fmt.Errorf("instance name %q does not match %s", request.Name, instanceName)
			} else if err := change(ctx, request.Name); err != nil {
				return nil, err
			}
			return list(ctx, request)
		})
	}
	rpc.Handle(handlers, methodList, list)
	handleChange(methodStop, host.Stop)
	handleChange(methodStart, func(ctx context.Context, name string) error {
		startMu.Lock()
		defer startMu.Unlock()
		if running, err := host.List(ctx); err != nil {
			return err
		} else if len(running) >= capacity {
			return fmt.Errorf("the agent already runs its maximum of %d nodes", capacity)
		}
		return host.Start(ctx, name)
	})
}

// Agents is a Provisioner over the agents of several machines. It starts each instance on the one with the
// fewest recent faults, then in the zone with the fewest instances, and then with the lowest share of its capacity in use.
type Agents struct {
	pool *rpc.Pool

	mu     sync.Mutex
	agents []*agent
}

type agent struct {
	peer  rpc.Peer
	state *AgentState
	// respondedAt is when state arrived; isUnresponsive is set if a later call failed.
	respondedAt    time.Time
	isUnresponsive bool
	// startCount counts the starts since the last List.
	startCount, listedCount int
	// seenAt and faultAt hold, within faultMemory, when each instance was last started or listed, and when it failed.
	seenAt, faultAt map[string]time.Time
	slowAt          time.Time
}

func (a *agent) getShare() float64 {
	return float64(a.listedCount+a.startCount) / float64(a.state.Capacity)
}

func (a *agent) getWeightedShare() float64 {
	if time.Since(a.slowAt) < slownessMemory {
		return a.getShare() + slowInstanceCount/float64(a.state.Capacity)
	}
	return a.getShare()
}

// NewAgents returns a provisioner for the agents at addresses.
func NewAgents(pool *rpc.Pool, addresses []string) (*Agents, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no agent address is given")
	}
	a := &Agents{pool: pool}
	for _, address := range addresses {
		a.agents = append(a.agents, &agent{peer: rpc.Peer{Address: address}, seenAt: map[string]time.Time{}, faultAt: map[string]time.Time{}})
	}
	return a, nil
}

func (a *Agents) call(ctx context.Context, target *agent, method rpc.Method, name string) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	state := &AgentState{}
	err := a.pool.Call(ctx, target.peer, method, &AgentRequest{Name: name}, state)
	a.mu.Lock()
	defer a.mu.Unlock()
	target.isUnresponsive = err != nil
	if err != nil {
		return fmt.Errorf("agent %s: %w", target.peer.Address, err)
	}
	target.state = state
	target.respondedAt = time.Now()
	return nil
}

// List implements Provisioner.
func (a *Agents) List(ctx context.Context) (instances []Instance, err error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	var calls sync.WaitGroup
	errs := make([]error, len(a.agents))
	for index, target := range a.agents {
		calls.Go(func() { errs[index] = a.call(ctx, target, methodList, "") })
	}
	calls.Wait()
	if !slices.Contains(errs, nil) {
		return nil, errs[0]
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	isExpired := func(_ string, at time.Time) bool { return time.Since(at) >= faultMemory }
	for _, target := range a.agents {
		maps.DeleteFunc(target.seenAt, isExpired)
		maps.DeleteFunc(target.faultAt, isExpired)
		target.startCount = 0
		target.listedCount = len(target.state.GetInstances())
		if time.Since(target.respondedAt) < agentTimeout {
			for _, running := range target.state.Instances {
				target.seenAt[running.Name] = target.respondedAt
				instances = append(instances, Instance{Name: running.Name, StartedAt: target.respondedAt.Add(-time.Duration(running.AgeNanos))})
			}
		}
	}
	return instances, nil
}

// chooseAgent returns nil if no agent has room. It requires a.mu.
func (a *Agents) chooseAgent() *agent {
	var candidates []*agent
	zoneSizes := map[string]int{}
	for _, candidate := range a.agents {
		if candidate.state == nil || candidate.isUnresponsive {
			continue
		}
		zoneSizes[candidate.state.Zone] += candidate.listedCount + candidate.startCount
		if candidate.getShare() < 1 {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(first, second *agent) int {
		return cmp.Or(len(first.faultAt)-len(second.faultAt), zoneSizes[first.state.Zone]-zoneSizes[second.state.Zone],
			cmp.Compare(first.getWeightedShare(), second.getWeightedShare()))
	})
}

// HasCapacity implements CapacityReporter.
func (a *Agents) HasCapacity() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.chooseAgent() != nil
}

// GetNextZone implements ZoneChooser.
func (a *Agents) GetNextZone() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if chosen := a.chooseAgent(); chosen != nil {
		return chosen.state.Zone
	}
	return ""
}

// Start implements Provisioner. It chooses by the result of the last List.
func (a *Agents) Start(ctx context.Context, name string) error {
	a.mu.Lock()
	chosen := a.chooseAgent()
	if chosen == nil {
		a.mu.Unlock()
		return ErrNoCapacity
	}
	chosen.startCount++
	chosen.seenAt[name] = time.Now()
	a.mu.Unlock()
	return a.call(ctx, chosen, methodStart, name)
}

// RecordFault implements FaultRecorder.
func (a *Agents) RecordFault(name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, host := range a.agents {
		if _, isHost := host.seenAt[name]; isHost {
			host.faultAt[name] = time.Now()
		}
	}
}

// RecordSlowness implements SlownessRecorder.
func (a *Agents) RecordSlowness(name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, host := range a.agents {
		if _, isHost := host.seenAt[name]; isHost {
			host.slowAt = time.Now()
		}
	}
}

// Stop implements Provisioner.
func (a *Agents) Stop(ctx context.Context, name string) error {
	a.mu.Lock()
	index := slices.IndexFunc(a.agents, func(candidate *agent) bool {
		return slices.ContainsFunc(candidate.state.GetInstances(), func(running *AgentState_Running) bool { return running.Name == name })
	})
	isUnresponsive := index >= 0 && a.agents[index].isUnresponsive
	a.mu.Unlock()
	if index < 0 {
		return nil
	} else if isUnresponsive {
		return fmt.Errorf("agent %s of instance %s does not respond", a.agents[index].peer.Address, name)
	}
	return a.call(ctx, a.agents[index], methodStop, name)
}
