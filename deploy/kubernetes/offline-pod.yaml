# Runs one offline command on the volume of a stopped host. Set the image, the claim and args. See docs/deployment.md.
apiVersion: v1
kind: Pod
metadata:
  name: termraft-offline
spec:
  restartPolicy: Never
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: termraft
      image: registry.example.com/termraft:VERSION
      args: [inspect, --data-dir, /var/lib/termraft/data]
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: data, mountPath: /var/lib/termraft}
  volumes:
    - name: data
      persistentVolumeClaim: {claimName: data-termraft-1}
