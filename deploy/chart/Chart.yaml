apiVersion: v2
name: raceproof
description: Finds races between microservices and proves each one by replay.
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.30.0-0"
