# Two controllers, two proxies and the template of the compute pods. It needs the Secret "spate"; see
# docs/guides/deployment.md. Set the image in all three places.
apiVersion: v1
kind: ServiceAccount
metadata: {name: spate}
automountServiceAccountToken: false
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: spate-controller}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: spate-controller}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [create, list, deletecollection]}
  - {apiGroups: [""], resources: [podtemplates], resourceNames: [spate-compute], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: spate-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: spate-controller}
subjects: [{kind: ServiceAccount, name: spate-controller}]
---
apiVersion: v1
kind: PodTemplate
metadata: {name: spate-compute}
template:
  metadata:
    labels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: compute}
    annotations: {cluster-autoscaler.kubernetes.io/safe-to-evict: "true"} # its owner and its emptyDir would keep the machine
  spec:
    serviceAccountName: spate
    terminationGracePeriodSeconds: 30 # a node waits up to 25 s to be drained
    securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
    topologySpreadConstraints: # DoNotSchedule would keep replacements pending while a zone is down
      - maxSkew: 1
        topologyKey: topology.kubernetes.io/zone
        whenUnsatisfiable: ScheduleAnyway
        labelSelector: {matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: compute}}
      - maxSkew: 1
        topologyKey: kubernetes.io/hostname
        whenUnsatisfiable: ScheduleAnyway
        labelSelector: {matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: compute}}
    containers:
      - name: spate
        image: spate:latest
        args: [compute, --data-dir=/etc/spate, "--listen=:7000", --advertise=$(POD_IP), "--monitor-listen=:9100",
               --instance=$(POD_NAME), --zone=$(ZONE), --node-cores=2, --memory-limit=2GiB]
        env:
          - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
        envFrom: [{secretRef: {name: spate-aws, optional: true}}]
        ports: [{name: monitor, containerPort: 9100}]
        # No probes: the controller detects a failed node sooner, and proxies do not reach nodes through a Service.
        resources: {requests: {cpu: 2, memory: 2Gi}, limits: {memory: 2560Mi}}
        securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
        volumeMounts: [{name: data, mountPath: /etc/spate, readOnly: true}, {name: temporary, mountPath: /tmp}]
    volumes:
      - {name: temporary, emptyDir: {sizeLimit: 9Gi}}
      - name: data
        secret:
          secretName: spate
          defaultMode: 0440
          optional: true # The last three keys exist only after an upgrade, or in a branch.
          items:
            - {key: store.json, path: store.json}
            - {key: ca.pem, path: credentials/ca.pem}
            - {key: node.pem, path: credentials/node.pem}
            - {key: secrets.json, path: credentials/secrets.json}
            - {key: storage.json, path: credentials/storage.json}
            - {key: storage-ca.pem, path: credentials/storage-ca.pem}
            - {key: storage-node.pem, path: credentials/storage-node.pem}
            - {key: generation, path: credentials/generation}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: spate-controller}
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: controller}
  template:
    metadata:
      labels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: controller}
    spec:
      serviceAccountName: spate-controller
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: controller}}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: controller}}
      containers:
        - name: spate
          image: spate:latest
          args: [controller, --data-dir=/etc/spate, "--listen=:7000", --advertise=$(POD_IP), "--monitor-listen=:9100",
                 --zone=$(ZONE), --provisioner=kubernetes, --min-nodes=4, --max-nodes=32]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          envFrom: [{secretRef: {name: spate-aws, optional: true}}]
          ports: [{name: monitor, containerPort: 9100}]
          readinessProbe:
            exec: {command: [/spate, health, --data-dir=/etc/spate, "https://localhost:9100"]}
            periodSeconds: 5
            timeoutSeconds: 5
          livenessProbe:
            exec: {command: [/spate, health, --live, --data-dir=/etc/spate, "https://localhost:9100"]}
            periodSeconds: 20
            timeoutSeconds: 10
          resources: {requests: {cpu: 500m, memory: 1Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /etc/spate, readOnly: true}]
      volumes:
        - name: data
          secret:
            secretName: spate
            defaultMode: 0440
            optional: true # The last three keys exist only after an upgrade, or in a branch.
            items:
              - {key: store.json, path: store.json}
              - {key: ca.pem, path: credentials/ca.pem}
              - {key: node.pem, path: credentials/node.pem}
              - {key: secrets.json, path: credentials/secrets.json}
              - {key: storage.json, path: credentials/storage.json}
              - {key: storage-ca.pem, path: credentials/storage-ca.pem}
              - {key: storage-node.pem, path: credentials/storage-node.pem}
              - {key: generation, path: credentials/generation}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: spate-proxy}
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: proxy}
  template:
    metadata:
      labels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: proxy}
      annotations: {cluster-autoscaler.kubernetes.io/safe-to-evict: "true"}
    spec:
      serviceAccountName: spate
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: proxy}}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: proxy}}
      containers:
        - name: spate
          image: spate:latest
          args: [proxy, --data-dir=/etc/spate, "--listen=:5433", "--admin-listen=:8433", "--monitor-listen=:9100", --zone=$(ZONE)]
          env:
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          envFrom: [{secretRef: {name: spate-aws, optional: true}}]
          ports: [{name: sql, containerPort: 5433}, {name: admin, containerPort: 8433}, {name: monitor, containerPort: 9100}]
          readinessProbe:
            exec: {command: [/spate, health, --data-dir=/etc/spate, "https://localhost:9100"]}
            periodSeconds: 5
            timeoutSeconds: 5
          livenessProbe:
            exec: {command: [/spate, health, --live, --data-dir=/etc/spate, "https://localhost:9100"]}
            periodSeconds: 20
            timeoutSeconds: 10
          resources: {requests: {cpu: 2, memory: 1Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /etc/spate, readOnly: true}, {name: temporary, mountPath: /tmp}]
      volumes:
        - {name: temporary, emptyDir: {sizeLimit: 9Gi}}
        - name: data
          secret:
            secretName: spate
            defaultMode: 0440
            optional: true # The last three keys exist only after an upgrade, or in a branch.
            items:
              - {key: store.json, path: store.json}
              - {key: ca.pem, path: credentials/ca.pem}
              - {key: node.pem, path: credentials/node.pem}
              - {key: secrets.json, path: credentials/secrets.json}
              - {key: storage.json, path: credentials/storage.json}
              - {key: storage-ca.pem, path: credentials/storage-ca.pem}
              - {key: storage-node.pem, path: credentials/storage-node.pem}
              - {key: generation, path: credentials/generation}
---
apiVersion: v1
kind: Service
metadata: {name: spate}
spec:
  selector: {app.kubernetes.io/name: spate, app.kubernetes.io/component: proxy}
  sessionAffinity: ClientIP # a cancellation must reach the proxy of its connection
  ports:
    - {name: sql, port: 5433, targetPort: sql}
    - {name: admin, port: 8433, targetPort: admin}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: spate-compute}
spec:
  minAvailable: 3 # --min-nodes less one; pods without a scalable owner allow only this form
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: compute}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: spate-controller}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: controller}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: spate-proxy}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: spate, app.kubernetes.io/component: proxy}
