{{- $scope := dict "root" . "component" "emitter-watch" }}
# Retires silent emitters whose containers, pods or nodes Kubernetes has given up.
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Release.Name }}-emitter-watch}
spec:
  # One replica must outlive the loss of a zone.
  replicas: 2
  selector:
    matchLabels: {{- include "raceproof.labels" $scope | nindent 6 }}
  template:
    metadata:
      labels: {{- include "raceproof.labels" $scope | nindent 8 }}
    spec:
      serviceAccountName: {{ .Release.Name }}-emitter-watch
      {{- include "raceproof.podSettings" $scope | nindent 6 }}
      containers:
        - name: watch
          image: {{ .Values.image }}
          {{- include "raceproof.restricted" . | nindent 10 }}
          args:
            - emitters
            - watch
            - --kubernetes={{ .Values.kubernetesUrl }}
            - --service-account=/var/run/secrets/kubernetes.io/serviceaccount
            - --api={{ include "raceproof.controllers" (dict "root" . "port" .Values.apiPort "withIds" false) }}
            - --credentials=/run/raceproof
          resources:
            requests: {cpu: 100m}
            limits: {memory: 512Mi}
          volumeMounts:
            - {name: credentials, mountPath: /run/raceproof}
      volumes:
        - name: credentials
          secret:
            secretName: {{ .Values.credentialsSecret }}
            items: [{key: ca.pem, path: ca.pem}, {key: admin.token, path: admin.token}]
