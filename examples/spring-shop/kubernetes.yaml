# The input of `raceproof catalog import` in `verify --images`.
apiVersion: v1
kind: ConfigMap
metadata: {name: ports}
data: {} # verify fills in the ports that it chose
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: orders, labels: {team: checkout}}
spec:
  selector: {matchLabels: {app: orders}}
  template:
    metadata: {labels: {app: orders}}
    spec:
      containers:
        - {name: app, image: "registry.example.com/shop/orders:stable", envFrom: [{configMapRef: {name: ports}}]}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: inventory, labels: {team: warehouse}}
spec:
  selector: {matchLabels: {app: inventory}}
  template:
    metadata: {labels: {app: inventory}}
    spec:
      containers:
        - {name: app, image: "registry.example.com/shop/inventory:stable", envFrom: [{configMapRef: {name: ports}}]}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: payments, labels: {team: checkout}}
spec:
  selector: {matchLabels: {app: payments}}
  template:
    metadata: {labels: {app: payments}}
    spec:
      containers:
        - {name: app, image: "registry.example.com/shop/payments:stable", envFrom: [{configMapRef: {name: ports}}]}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: tracking, labels: {team: warehouse}}
spec:
  selector: {matchLabels: {app: tracking}}
  template:
    metadata: {labels: {app: tracking}}
    spec:
      containers:
        - {name: app, image: "registry.example.com/shop/tracking:stable", envFrom: [{configMapRef: {name: ports}}]}
