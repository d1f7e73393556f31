//go:build faults

package e2e

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/controller/provision"
	"spate/internal/controller/provision/kubernetes"
	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
)

const (
	namespacePath = "/api/v1/namespaces/spate/"
	podsPath      = namespacePath + "pods"
)

// apiServer is a kube-apiserver with etcd, without a scheduler or a kubelet.
type apiServer struct {
	t          *testing.T
	url, token string
	client     *http.Client
	// accountDirectory holds the credentials of the service account spate-controller.
	accountDirectory string
}

type podObject struct {
	Metadata struct{ Name string }
	Spec     struct{ Containers []struct{ Args []string } }
	Status   struct{ Phase string }
}

func (s *apiServer) tryCall(method, path, contentType, body string, result any) error {
	request, err := http.NewRequest(method, s.url+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Content-Type": {contentType}}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if warning := response.Header.Get("Warning"); err == nil && (response.StatusCode/100 != 2 || warning != "") {
		return fmt.Errorf("%s %s: %s: %s %s", method, path, response.Status, warning, text)
	} else if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(text, result)
}

func (s *apiServer) createObject(path, manifest string, result any) {
	require.NoError(s.t, s.tryCall(http.MethodPost, path+"?fieldValidation=Strict", "application/yaml", manifest, result))
}

func (s *apiServer) setPhase(name, phase string) error {
	return s.tryCall(http.MethodPatch, podsPath+"/"+name+"/status", "application/merge-patch+json", `{"status": {"phase": "`+phase+`"}}`, nil)
}

// listPods returns the pods that have not ended, by name.
func (s *apiServer) listPods() ([]podObject, error) {
	var list struct{ Items []podObject }
	err := s.tryCall(http.MethodGet, podsPath+"?fieldSelector=status.phase!=Succeeded", "", "", &list)
	return list.Items, err
}

func (s *apiServer) listPodNames() (names []string) {
	pods, err := s.listPods()
	require.NoError(s.t, err)
	for _, pod := range pods {
		names = append(names, pod.Metadata.Name)
	}
	return names
}

func startAPIServer(t *testing.T) *apiServer {
	for _, program := range []string{"etcd", "kube-apiserver"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(program + " is not in PATH")
		}
	}
	addresses, directory := pickAddresses(t, 3), t.TempDir()
	s := &apiServer{t: t, url: "https://" + addresses[2], token: rand.Text(), accountDirectory: t.TempDir()}
	writeFile := func(directory, name string, data []byte) string {
		require.NoError(t, datadir.WriteFile(filepath.Join(directory, name), data))
		return filepath.Join(directory, name)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalECPrivateKey(key)
	require.NoError(t, err)
	keyPath := writeFile(directory, "key.pem", pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encodedKey}))

	etcdURL, peerURL, authorityPath := "https://"+addresses[0], "https://"+addresses[1], filepath.Join(directory, "server.pem")
	template := &x509.Certificate{
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(24 * time.Hour), IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}
	template.Subject.CommonName = "test"
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	require.NoError(t, err)
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	writeFile(directory, "server.pem", authority)
	etcdArguments := []string{
		"--data-dir", filepath.Join(directory, "etcd"), "--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default=" + peerURL,
	}
	for _, prefix := range []string{"--", "--peer-"} {
		etcdArguments = append(etcdArguments, prefix+"client-cert-auth", prefix+"cert-file", authorityPath, prefix+"key-file", keyPath, prefix+"trusted-ca-file", authorityPath)
	}
	startProgram(t, "etcd", etcdArguments...)
	_, port, _ := net.SplitHostPort(addresses[2])
	startProgram(t, "kube-apiserver", "--etcd-servers", etcdURL, "--etcd-cafile", authorityPath, "--etcd-certfile", authorityPath, "--etcd-keyfile", keyPath,
		"--bind-address", "127.0.0.1", "--advertise-address", "127.0.0.1", "--secure-port", port, "--endpoint-reconciler-type", "none",
		"--tls-cert-file", authorityPath, "--tls-private-key-file", keyPath, "--service-cluster-ip-range", "10.0.0.0/24",
		"--authorization-mode", "RBAC", "--anonymous-auth=false", "--token-auth-file", writeFile(directory, "tokens.csv", []byte(s.token+",admin,1,system:masters\n")),
		"--service-account-issuer", s.url, "--service-account-key-file", keyPath, "--service-account-signing-key-file", keyPath)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	s.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	WaitUntil(t, 2*time.Minute, "the API server is ready", func() bool { return s.tryCall(http.MethodGet, "/readyz", "", "", nil) == nil })

	s.createObject("/api/v1/namespaces", "metadata: {name: spate, labels: {pod-security.kubernetes.io/enforce: restricted}}", nil)
	manifests, err := os.ReadFile("../../deploy/kubernetes/spate.yaml")
	require.NoError(t, err)
	for manifest := range strings.SplitSeq(string(manifests), "\n---\n") {
		header := regexp.MustCompile(`(?m)^apiVersion: (\S+)\nkind: (\w+)`).FindStringSubmatch(manifest)
		group := strings.Replace("/apis/"+header[1], "/apis/v1", "/api/v1", 1)
		s.createObject(group+"/namespaces/spate/"+strings.ToLower(header[2])+"s", manifest, nil)
	}
	var issued struct{ Status struct{ Token string } }
	s.createObject(namespacePath+"serviceaccounts/spate-controller/token", "spec: {}", &issued)
	writeFile(s.accountDirectory, "token", []byte(issued.Status.Token))
	writeFile(s.accountDirectory, "ca.crt", authority)
	writeFile(s.accountDirectory, "namespace", []byte("spate"))
	return s
}

// getLocalArguments returns the arguments of a pod's container as a kubelet expands them.
func getLocalArguments(pod podObject) (arguments []string) {
	for _, argument := range pod.Spec.Containers[0].Args {
		arguments = append(arguments, strings.NewReplacer("$(POD_IP)", "127.0.0.1", "$(ZONE)", "", "$(POD_NAME)", pod.Metadata.Name).Replace(argument))
	}
	return arguments
}

func (s *apiServer) getDeploymentArguments(name string) []string {
	var stored struct{ Spec struct{ Template podObject } }
	require.NoError(s.t, s.tryCall(http.MethodGet, "/apis/apps/v1/namespaces/spate/deployments/"+name, "", "", &stored))
	return getLocalArguments(stored.Spec.Template)
}

// imitateKubelet starts a process for each new pod, kills those of deleted pods and reports those that have exited.
func (s *apiServer) imitateKubelet(ctx context.Context, host *provision.Local, directory datadir.Directory) error {
	pods, err := s.listPods()
	if err != nil {
		return err
	}
	running, err := host.List(ctx)
	for _, pod := range pods {
		name, count := pod.Metadata.Name, len(running)
		running = slices.DeleteFunc(running, func(instance provision.Instance) bool { return instance.Name == name })
		switch arguments := getLocalArguments(pod); {
		case err != nil:
		case !slices.Contains(arguments, "--instance="+name):
			err = fmt.Errorf("pod %s has the arguments %q", name, arguments)
		case pod.Status.Phase == "Pending":
			host.Arguments = slices.Concat(arguments[1:], []string{
				"--data-dir", string(directory), "--listen", "127.0.0.1:0", "--monitor-listen", "127.0.0.1:0", "--node-cores", "1",
			})
			err = host.Start(ctx, name)
			_ = s.setPhase(name, "Running") // fails if the pod has been deleted
		case len(running) == count:
			_ = s.setPhase(name, "Succeeded")
		}
	}
	for _, instance := range running {
		if err == nil {
			err = host.Stop(ctx, instance.Name)
		}
	}
	return err
}

func checkProvisioner(t *testing.T, s *apiServer) {
	newProvisioner := func(template string) *kubernetes.Provisioner {
		provisioner, err := kubernetes.New(s.url, s.accountDirectory, template)
		require.NoError(t, err)
		return provisioner
	}
	ctx, provisioner := t.Context(), newProvisioner("spate-compute")
	requireInstances := func(provisioner provision.Provisioner, expected ...string) {
		instances, err := provisioner.List(ctx)
		require.NoError(t, err)
		var names []string
		for _, instance := range instances {
			require.WithinDuration(t, time.Now(), instance.StartedAt, time.Hour)
			names = append(names, instance.Name)
		}
		require.Equal(t, expected, names)
	}
	WaitUntil(t, time.Minute, "the role binding is in effect", func() bool { _, err := provisioner.List(ctx); return err == nil })
	for _, name := range []string{"a", "b", "exited", "foreign", "orphaned", "terminating", "unknown"} {
		require.NoError(t, provisioner.Start(ctx, name))
	}
	require.ErrorContains(t, provisioner.Start(ctx, "a"), "already exists")
	require.ErrorContains(t, newProvisioner("other").Start(ctx, "c"), "forbidden")
	patchPod := func(name, patch string) {
		require.NoError(t, s.tryCall(http.MethodPatch, podsPath+"/"+name, "application/merge-patch+json", patch, nil))
	}
	require.NoError(t, s.setPhase("orphaned", "Failed")) // as the pod garbage collector does without a kubelet
	patchPod("exited/status", `{"status": {"phase": "Failed", "containerStatuses": [{"name": "spate", "state": {"terminated": {"exitCode": 1}}}]}}`)
	patchPod("unknown/status", `{"status": {"phase": "Failed", "containerStatuses": [{"name": "spate", "state": {"terminated": {"exitCode": 137, "reason": "ContainerStatusUnknown"}}}]}}`)
	patchPod("foreign", `{"metadata": {"labels": {"`+kubernetes.TemplateLabel+`": "other"}}}`)
	patchPod("terminating", `{"metadata": {"finalizers": ["example.com/test"]}}`)
	for _, name := range []string{"b", "b", "foreign", "terminating"} {
		require.NoError(t, provisioner.Stop(ctx, name))
	}
	require.Error(t, provisioner.Stop(ctx, ""))
	for name, expected := range map[string]bool{"a": false, "terminating": false, "b": false, "foreign": false, "orphaned": false, "unknown": false, "exited": true} {
		hasExited, err := provisioner.HasExited(ctx, name)
		require.NoError(t, err)
		require.Equal(t, expected, hasExited, name)
	}
	requireInstances(provisioner, "a")
	requireInstances(newProvisioner("spate-compute"), "a")
	require.NoError(t, provisioner.DeleteExited(ctx))
	require.Equal(t, []string{"a", "foreign", "terminating"}, s.listPodNames())
	patchPod("terminating", `{"metadata": {"finalizers": null}}`)
	require.NoError(t, s.tryCall(http.MethodDelete, podsPath, "", "", nil))
}

func TestKubernetes(t *testing.T) {
	s := startAPIServer(t)
	checkProvisioner(t, s)

	d, _ := newDeployment(t)
	host := &provision.Local{Executable: executable, Directory: t.TempDir(), LogDirectory: d.Directory.Join("logs")}
	stopInstancesAtCleanup(t, host)
	kubeletErr := make(chan error, 1)
	go func() {
		var err error
		for ; err == nil && t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			err = s.imitateKubelet(context.Background(), host, d.Directory)
		}
		kubeletErr <- err
	}()
	t.Cleanup(func() { require.NoError(t, <-kubeletErr) })
	d.waitUntilReady(
		d.startServer(d.Directory, append(s.getDeploymentArguments("spate-controller"),
			"--listen", "127.0.0.1:0", "--kubernetes-url", s.url, "--kubernetes-account", s.accountDirectory)...),
		d.startProxy(s.getDeploymentArguments("spate-proxy")...))
	waitForPods := func(count int) []admin.Node {
		var nodes []admin.Node
		WaitUntil(t, 2*time.Minute, "the pods are exactly those of the serving nodes", func() bool {
			var names []string
			for nodes = d.waitForNodes(count); len(names) < count; {
				names = append(names, nodes[len(names)].Instance)
			}
			return slices.Equal(slices.Sorted(slices.Values(names)), s.listPodNames())
		})
		return nodes
	}
	waitForPods(4)
	conn := d.loadRows()
	d.Run("scale", "6")
	before := waitForPods(6)
	d.Run("scale", "2")
	remaining := waitForPods(2)
	for _, node := range remaining {
		require.True(t, slices.ContainsFunc(before, func(other admin.Node) bool { return other.Instance == node.Instance }), "a pod that was not drained was removed")
	}
	d.Signal(syscall.SIGTERM, remaining[0]) // as in an eviction
	WaitUntil(t, time.Minute, "the pod has ended", func() bool { return !slices.Contains(s.listPodNames(), remaining[0].Instance) })
	waitForPods(2)
	d.requireRows(conn)
}
