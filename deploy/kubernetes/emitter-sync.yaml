# Retires silent emitters whose pods no longer exist. The agent's default instance id names the pod,
# unless the pod uses the host's network or sets a hostname: then set RACEPROOF_INSTANCE to the pod name.
apiVersion: v1
kind: ServiceAccount
metadata: {name: emitter-sync, namespace: raceproof}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: raceproof-list-pods}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: raceproof-list-pods}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: raceproof-list-pods}
subjects:
  - {kind: ServiceAccount, name: emitter-sync, namespace: raceproof}
---
apiVersion: batch/v1
kind: CronJob
metadata: {name: emitter-sync, namespace: raceproof}
spec:
  schedule: "* * * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 0
      activeDeadlineSeconds: 55
      template:
        spec:
          serviceAccountName: emitter-sync
          restartPolicy: Never
          containers:
            - name: sync
              image: raceproof:0.1.0
              env:
                - {name: RACEPROOF_CREDENTIALS, value: /etc/raceproof/credentials}
                - name: RACEPROOF_API
                  value: node-0.nodes.raceproof.svc,node-1.nodes.raceproof.svc,node-2.nodes.raceproof.svc
              command: [bash, -euo, pipefail, -c]
              args:
                - |
                  account=/var/run/secrets/kubernetes.io/serviceaccount
                  curl --fail --silent --show-error --cacert $account/ca.crt \
                    --header "Authorization: Bearer $(cat $account/token)" \
                    https://kubernetes.default.svc/api/v1/pods |
                    jq -r '.items[] | select(.status.phase != "Succeeded" and .status.phase != "Failed") | .metadata.name' >/tmp/live.txt
                  raceproof emitters sync --live /tmp/live.txt
              volumeMounts:
                - {name: credentials, mountPath: /etc/raceproof/credentials}
          volumes:
            - name: credentials
              secret:
                secretName: raceproof-node
                items:
                  - {key: ca.pem, path: ca.pem}
                  - {key: admin.token, path: admin.token}
