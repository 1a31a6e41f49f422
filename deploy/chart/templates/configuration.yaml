# A catalog's settings and a webhook's URL may be credentials.
apiVersion: v1
kind: Secret
metadata: {name: {{ .Release.Name }}-configuration}
data:
  raceproof.yaml: {{ b64enc .Values.configuration }}
