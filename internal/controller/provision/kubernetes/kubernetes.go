// Package kubernetes runs each compute node as a pod of its own. A Deployment or StatefulSet would choose for
// itself which pods to remove, and the controller must remove the ones that it has drained.
package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"sync"
	"time"

	"spate/internal/controller/provision"
)

// TemplateLabel marks the pods of a provisioner. Its value is the name of the PodTemplate.
const TemplateLabel = "spate-pod-template"

// listInterval spares the API server, because the controller lists several times a second.
const listInterval = time.Second

var objectName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

type metadata struct {
	Name              string            `json:"name"`
	UID               string            `json:"uid,omitempty"`
	Labels            map[string]string `json:"labels,omitempty"`
	Annotations       map[string]string `json:"annotations,omitempty"`
	OwnerReferences   []ownerReference  `json:"ownerReferences,omitempty"`
	CreationTimestamp time.Time         `json:"creationTimestamp,omitzero"`
	DeletionTimestamp time.Time         `json:"deletionTimestamp,omitzero"`
}

type ownerReference struct {
	APIVersion string `json:"apiVersion"`
	Kind       string `json:"kind"`
	Name       string `json:"name"`
	UID        string `json:"uid"`
	Controller bool   `json:"controller"`
}

type pod struct {
	Metadata metadata                   `json:"metadata"`
	Spec     map[string]json.RawMessage `json:"spec"`
	Status   podStatus                  `json:"status,omitzero"`
}

type podStatus struct{ ContainerStatuses []containerStatus }

type containerStatus struct {
	State struct{ Terminated *struct{ Reason string } }
}

type podList struct{ Items []pod }

// Provisioner implements provision.Provisioner with the pods of one PodTemplate. The template must pass the
// pod's name as --instance.
type Provisioner struct {
	client   *client
	template string

	// mu is held during a List, so that a Start or Stop that ends meanwhile invalidates its result.
	mu       sync.Mutex
	listed   []provision.Instance
	listedAt time.Time
}

// New returns a provisioner without contacting the server. accountDirectory holds the files token, ca.crt and namespace.
func New(serverURL, accountDirectory, template string) (*Provisioner, error) {
	if !objectName.MatchString(template) {
		return nil, fmt.Errorf("pod template name %q does not match %s", template, objectName)
	}
	client, err := newClient(serverURL, accountDirectory)
	if err != nil {
		return nil, err
	}
	return &Provisioner{client: client, template: template}, nil
}

func (p *Provisioner) invalidateList() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.listedAt = time.Time{}
}

// getPodsPath returns the path of the provisioner's pods that match fieldSelector.
func (p *Provisioner) getPodsPath(fieldSelector string) string {
	return "pods?" + url.Values{"labelSelector": {TemplateLabel + "=" + p.template}, "fieldSelector": {fieldSelector}}.Encode()
}

// Start implements provision.Provisioner. It reads the template each time, so that new nodes follow an edit.
func (p *Provisioner) Start(ctx context.Context, name string) error {
	var stored struct {
		Metadata metadata
		Template pod
	}
	if err := p.client.call(ctx, http.MethodGet, "podtemplates/"+p.template, nil, &stored); err != nil {
		return err
	} else if stored.Template.Spec == nil {
		return fmt.Errorf("pod template %s has no specification", p.template)
	}
	created := pod{Spec: stored.Template.Spec, Metadata: metadata{
		Name: name, Labels: stored.Template.Metadata.Labels, Annotations: stored.Template.Metadata.Annotations,
		OwnerReferences: []ownerReference{{APIVersion: "v1", Kind: "PodTemplate", Name: p.template, UID: stored.Metadata.UID, Controller: true}},
	}}
	if created.Metadata.Labels == nil {
		created.Metadata.Labels = map[string]string{}
	}
	created.Metadata.Labels[TemplateLabel] = p.template
	created.Spec["restartPolicy"] = json.RawMessage(`"Never"`) // a drained node exits, and must not come back
	defer p.invalidateList()
	return p.client.call(ctx, http.MethodPost, "pods", created, nil)
}

// Stop implements provision.Provisioner. It cannot delete a pod that lacks the provisioner's label.
func (p *Provisioner) Stop(ctx context.Context, name string) error {
	if !objectName.MatchString(name) {
		return fmt.Errorf("instance name %q does not match %s", name, objectName)
	}
	defer p.invalidateList()
	return p.deletePods(ctx, "metadata.name="+name)
}

// HasExited implements provision.ExitConfirmer. Only the kubelet writes container statuses. The control plane alone can
// mark a pod as failed and delete it, while its process still runs.
func (p *Provisioner) HasExited(ctx context.Context, name string) (bool, error) {
	if !objectName.MatchString(name) {
		return false, fmt.Errorf("instance name %q does not match %s", name, objectName)
	}
	var pods struct{ Items []pod } // a podList receives only metadata
	err := p.client.call(ctx, http.MethodGet, p.getPodsPath("metadata.name="+name), nil, &pods)
	if err != nil || len(pods.Items) == 0 {
		return false, err
	}
	statuses := pods.Items[0].Status.ContainerStatuses
	mayRun := func(status containerStatus) bool {
		// The kubelet gives this reason for a container that it cannot find, whose exit it has not observed.
		return status.State.Terminated == nil || status.State.Terminated.Reason == "ContainerStatusUnknown"
	}
	return len(statuses) > 0 && !slices.ContainsFunc(statuses, mayRun), nil
}

// DeleteExited implements provision.ExitConfirmer.
func (p *Provisioner) DeleteExited(ctx context.Context) error {
	return errors.Join(p.deletePods(ctx, "status.phase=Succeeded"), p.deletePods(ctx, "status.phase=Failed"))
}

func (p *Provisioner) deletePods(ctx context.Context, fieldSelector string) error {
	// A grace period of 0 would remove the pod before the kubelet has ended its process.
	return p.client.call(ctx, http.MethodDelete, p.getPodsPath(fieldSelector), map[string]any{"gracePeriodSeconds": 1}, nil)
}

// List implements provision.Provisioner. Changes that this Provisioner did not make appear within listInterval.
func (p *Provisioner) List(ctx context.Context) ([]provision.Instance, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.listedAt) < listInterval {
		return slices.Clone(p.listed), nil
	}
	var pods podList
	if err := p.client.call(ctx, http.MethodGet, p.getPodsPath("status.phase!=Succeeded,status.phase!=Failed"), nil, &pods); err != nil {
		return nil, err
	}
	p.listed = nil
	p.listedAt = time.Now()
	for _, item := range pods.Items {
		if item.Metadata.DeletionTimestamp.IsZero() {
			p.listed = append(p.listed, provision.Instance{Name: item.Metadata.Name, StartedAt: item.Metadata.CreationTimestamp})
		}
	}
	return slices.Clone(p.listed), nil
}
