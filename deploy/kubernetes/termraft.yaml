# Three hosts of the reference scheduler. It needs Kubernetes 1.31 or later. See docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: termraft-hosts
spec:
  clusterIP: None
  # A host becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: termraft}
  ports:
    - {name: peer, port: 7301}
---
apiVersion: v1
kind: Service
metadata:
  name: termraft
spec:
  selector: {app.kubernetes.io/name: termraft}
  ports:
    - {name: https, port: 7101}
    - {name: client, port: 7201}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: termraft
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: termraft}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: termraft
spec:
  serviceName: termraft-hosts
  replicas: 3
  # A pod's ordinal is its host id, which cannot be 0.
  ordinals: {start: 1}
  # The first pod cannot become ready alone.
  podManagementPolicy: Parallel
  # With that policy, a rolling update deletes a pod although another is unready, and ignores the disruption budget.
  # The script "rollout" evicts the outdated pods instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: termraft}
  template:
    metadata:
      labels: {app.kubernetes.io/name: termraft}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 35
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: termraft}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: termraft}
      containers:
        - name: termraft
          image: registry.example.com/termraft:VERSION
          args: [serve]
          env:
            - name: TERMRAFT_SERVE_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            # Empty unless the cluster copies this label from the node to the pod.
            - name: TERMRAFT_SERVE_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            # The first three hosts. Leave it as it is when you raise "replicas".
            - name: TERMRAFT_SERVE_PEERS
              value: |
                1=termraft-1.termraft-hosts.$(NAMESPACE).svc:7301
                2=termraft-2.termraft-hosts.$(NAMESPACE).svc:7301
                3=termraft-3.termraft-hosts.$(NAMESPACE).svc:7301
            - name: TERMRAFT_SERVE_ADVERTISE_ADDRESS
              value: $(POD_NAME).termraft-hosts.$(NAMESPACE).svc:7301
            - {name: TERMRAFT_SERVE_CLUSTER_ID, value: production}
            - {name: TERMRAFT_SERVE_GROUPS, value: "30"}
            - {name: TERMRAFT_SERVE_DATA_DIR, value: /var/lib/termraft/data}
            - {name: TERMRAFT_SERVE_HTTP_ADDRESS, value: ":7101"}
            - {name: TERMRAFT_SERVE_CLIENT_ADDRESS, value: ":7201"}
            - {name: TERMRAFT_SERVE_LISTEN, value: ":7301"}
            - {name: TERMRAFT_SERVE_PROBE_ADDRESS, value: ":7401"}
            - {name: TERMRAFT_SERVE_TLS_CA, value: /etc/termraft/ca.crt}
            - {name: TERMRAFT_SERVE_TLS_CERT, value: "/etc/termraft/host-$(TERMRAFT_SERVE_ID).crt"}
            - {name: TERMRAFT_SERVE_TLS_KEY, value: "/etc/termraft/host-$(TERMRAFT_SERVE_ID).key"}
          ports:
            - {name: https, containerPort: 7101}
            - {name: client, containerPort: 7201}
            - {name: peer, containerPort: 7301}
            - {name: probe, containerPort: 7401}
          # A rollout waits for this. The threshold is out of reach, because a restart helps no host to catch up.
          startupProbe:
            httpGet: {path: /ready, port: probe}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 1000000
          # This decides whether the Service "termraft" sends traffic to the pod.
          readinessProbe:
            httpGet: {path: /serving, port: probe}
            periodSeconds: 2
            timeoutSeconds: 2
          # The Service needs a moment to stop sending new connections to a pod that terminates.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          resources:
            requests: {cpu: "1", memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/termraft}
            - {name: certificates, mountPath: /etc/termraft, readOnly: true}
      volumes:
        - name: certificates
          secret: {secretName: termraft-certificates, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
