package memstore

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/priority"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// Phase says on which side of the effect a Hook is called.
type Phase int

const (
	// BeforeEffect precedes the latency and the effect. An error means that nothing happened.
	BeforeEffect Phase = iota
	// AfterEffect follows the effect. An error is a lost reply.
	AfterEffect
)

// Request describes a call to a Hook.
type Request struct {
	Operation objstore.Operation
	Phase     Phase
	// Name is the object's name, the prefix of a List, or the first name of a Delete.
	Name string
	// Names is set for a Delete; Data and Condition are set for a Put.
	Names     []string
	Data      []byte
	Condition objstore.Condition
	// Reserve is set for a Put.
	Reserve priority.Reserve
	// Err is the result of the effect, in the AfterEffect phase.
	Err error
}

// Hook is called twice per request, once in each Phase, without any lock. It may block, and fails
// the request by returning an error. If it returns nil after ctx has ended, a write still takes
// effect, like one that was delayed in the network.
type Hook func(ctx context.Context, request Request) error

// Client is one client's view of a Store.
type Client struct {
	store    *Store
	hook     atomic.Pointer[Hook]
	location layout.Location
}

var _ objstore.Store = (*Client)(nil)

// NewClient returns a view of s whose requests pass through hook, which may be nil.
func (s *Store) NewClient(hook Hook) *Client { return s.NewClientWithPrefix("", hook) }

// NewClientWithPrefix is NewClient for the cluster at prefix. hook sees the names without it.
func (s *Store) NewClientWithPrefix(prefix string, hook Hook) *Client {
	c := &Client{store: s, location: layout.NewLocation(prefix)}
	c.SetHook(hook)
	return c
}

// SetHook replaces the hook. nil removes it.
func (c *Client) SetHook(hook Hook) {
	c.hook.Store(&hook)
}

// Put implements objstore.Store.
func (c *Client) Put(ctx context.Context, name string, data []byte, condition objstore.Condition) (string, error) {
	next := newObject(data)
	request := Request{Operation: objstore.OpPut, Name: name, Data: data, Condition: condition, Reserve: priority.GetReserve(ctx)}
	name = c.location.Prefix + name
	if condition.IfAbsent && c.store.passesEarlyCheck(name) {
		condition.IfAbsent = false
	}
	if err := c.runRequest(ctx, request, func() error { return c.store.putObject(name, next, condition) }); err != nil {
		return "", err
	}
	return next.etag, nil
}

// Get implements objstore.Store.
func (c *Client) Get(ctx context.Context, name string) ([]byte, string, error) {
	current, err := c.readObject(ctx, objstore.OpGet, name)
	return slices.Clone(current.data), current.etag, err
}

// GetRange implements objstore.Store.
func (c *Client) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	current, err := c.readObject(ctx, objstore.OpGetRange, name)
	if err != nil {
		return nil, err
	}
	if size := int64(len(current.data)); offset < 0 || length < 0 || length > size-offset {
		return nil, fmt.Errorf("%w: offset %d and length %d are outside %q of size %d",
			objstore.ErrRejected, offset, length, name, size)
	}
	return slices.Clone(current.data[offset : offset+length]), nil
}

// Head implements objstore.Store.
func (c *Client) Head(ctx context.Context, name string) (objstore.Object, error) {
	current, err := c.readObject(ctx, objstore.OpHead, name)
	if err != nil {
		return objstore.Object{}, err
	}
	return objstore.Object{Name: name, Size: int64(len(current.data)), ETag: current.etag}, nil
}

// List implements objstore.Store.
func (c *Client) List(ctx context.Context, prefix string) (objects []objstore.Object, err error) {
	err = c.runRequest(ctx, Request{Operation: objstore.OpList, Name: prefix}, func() error {
		objects = c.store.listObjects(c.location.Prefix + prefix)
		for index := range objects {
			objects[index].Name = objects[index].Name[len(c.location.Prefix):]
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return objects, nil
}

// Delete implements objstore.Store.
func (c *Client) Delete(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	request := Request{Operation: objstore.OpDelete, Name: names[0], Names: slices.Clone(names)}
	keys := make([]string, len(names))
	for index, name := range names {
		keys[index] = c.location.Prefix + name
	}
	return c.runRequest(ctx, request, func() error {
		c.store.deleteObjects(keys)
		return nil
	})
}

func (c *Client) readObject(ctx context.Context, op objstore.Operation, name string) (current object, err error) {
	err = c.runRequest(ctx, Request{Operation: op, Name: name}, func() (err error) {
		current, err = c.store.getObject(c.location.GetReadKey(name))
		return err
	})
	if err != nil {
		return object{}, err
	}
	return current, nil
}

// runRequest surrounds effect with the hook, latency and faults.
func (c *Client) runRequest(ctx context.Context, request Request, effect func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := c.callHook(ctx, request); err != nil {
		return err
	}
	plan := c.store.drawPlan(request.Operation)
	applyLater := func(delay time.Duration) { time.AfterFunc(delay, func() { _ = effect() }) }
	if plan.duplicates {
		applyLater(plan.duplicateDelay)
	}
	effectTime := time.Now().Add(plan.delayBefore)
	if plan.delayBefore > 0 && !ctxtime.Sleep(ctx, plan.delayBefore) {
		if isWrite(request.Operation) && !plan.fails {
			applyLater(time.Until(effectTime)) // Cancellation does not recall a sent request.
		}
		return ctx.Err()
	}
	if plan.fails {
		return ErrInjected
	}
	request.Phase, request.Err = AfterEffect, effect()
	if err := c.callHook(ctx, request); err != nil {
		return err
	}
	if plan.delayAfter > 0 && !ctxtime.Sleep(ctx, plan.delayAfter) {
		return ctx.Err()
	}
	if plan.losesReply {
		return ErrInjected
	}
	return request.Err
}

func (c *Client) callHook(ctx context.Context, request Request) error {
	if hook := *c.hook.Load(); hook != nil {
		return hook(ctx, request)
	}
	return nil
}
