# Three servers with TLS. docs/containers.md says how to use this file.
#
# NOT TESTED ON KUBERNETES. tests/test_deployment.py runs the arguments, the environment and the
# probes below as plain processes, and nothing more.

# Gives each pod a lasting name, which is that server's identity.
apiVersion: v1
kind: Service
metadata:
  name: roamtree
spec:
  clusterIP: None
  # Servers must reach each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {app: roamtree}
  ports:
    - {name: roamtree, port: 7400}
    - {name: https, port: 7480}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: roamtree
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: roamtree}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: roamtree
spec:
  serviceName: roamtree
  replicas: 3
  # No server is ready alone, so none may wait for the one before it. Updates still go one by one.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: roamtree}
  template:
    metadata:
      labels: {app: roamtree}
    spec:
      # Longer than --stop-wait.
      terminationGracePeriodSeconds: 90
      automountServiceAccountToken: false
      # Otherwise Kubernetes would set variables whose names begin with ROAMTREE_.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # The cluster takes each pod for a machine that fails by itself, so that must be true.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: roamtree}
      containers:
        - name: roamtree
          image: roamtree:TAG
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: DOMAIN
              value: roamtree.$(NAMESPACE).svc
            # `kubectl exec roamtree-0 -- roamtree status` uses these two as well.
            - name: ROAMTREE_CLUSTER
              value: roamtree-0.$(DOMAIN):7400,roamtree-1.$(DOMAIN):7400,roamtree-2.$(DOMAIN):7400
            - name: ROAMTREE_CREDENTIALS
              value: /etc/roamtree/server
          args:
            - serve
            # A folder within the volume, whose root may hold lost+found.
            - --dir=/var/lib/roamtree/data
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).$(DOMAIN):7400
            - --join=$(ROAMTREE_CLUSTER)
            - --http=0.0.0.0:7480
            - --memory-mib=1024
            - --stop-wait=60
          ports:
            - {name: roamtree, containerPort: 7400}
            - {name: https, containerPort: 7480}
          # A server that is replaying its log is healthy, so there is no need for a startup probe.
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 5
          # What is beyond --memory-mib goes to the page cache. A limit on CPU would pause the
          # server, and every caller with it.
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/roamtree}
            - {name: credentials, mountPath: /etc/roamtree/server, readOnly: true}
            # `roamtree restore -` keeps a copy of its input here.
            - {name: scratch, mountPath: /tmp}
      volumes:
        - {name: scratch, emptyDir: {}}
        - name: credentials
          secret: {secretName: roamtree-server, defaultMode: 288}  # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
