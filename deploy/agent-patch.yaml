# Attaches the agent where the chart's agent.injection is not available:
#   kubectl patch deployment NAME --patch-file agent-patch.yaml
# Set the service's and the container's names, the image and the collectors first. This replaces any JAVA_TOOL_OPTIONS.
spec:
  template:
    spec:
      volumes:
        - {name: raceproof-agent, emptyDir: {}}
        - {name: raceproof-credentials, secret: {secretName: raceproof-agent}}
      initContainers:
        - name: raceproof-agent
          image: raceproof:0.1.0
          command: [cp, /opt/raceproof/agent/target/raceproof-agent.jar, /agent]
          resources: {requests: {cpu: 100m, memory: 64Mi}, limits: {cpu: 100m, memory: 64Mi}}
          volumeMounts: [{name: raceproof-agent, mountPath: /agent}]
      containers:
        - name: app
          env:
            - {name: JAVA_TOOL_OPTIONS, value: -javaagent:/raceproof/agent/raceproof-agent.jar}
            - {name: RACEPROOF_SERVICE, value: my-service}
            - {name: RACEPROOF_CREDENTIALS, value: /raceproof/credentials}
            - name: RACEPROOF_COLLECTORS
              value: raceproof-controller-0.raceproof-nodes.raceproof.svc:7450,raceproof-controller-1.raceproof-nodes.raceproof.svc:7450,raceproof-controller-2.raceproof-nodes.raceproof.svc:7450
          volumeMounts:
            - {name: raceproof-agent, mountPath: /raceproof/agent}
            - {name: raceproof-credentials, mountPath: /raceproof/credentials}
