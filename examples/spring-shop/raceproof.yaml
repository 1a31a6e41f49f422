x-ports: &ports {} # verify fills in the ports that it chose
services:
  orders: {command: [java, -jar, orders/target/orders.jar], env: *ports}
  inventory: {command: [java, -jar, inventory/target/inventory.jar], env: *ports}
  payments: {command: [java, -jar, payments/target/payments.jar], env: *ports}
  tracking: {command: [java, -jar, tracking/target/tracking.jar], env: *ports}
dependencies:
  - {match: "POST */v1/charges", kind: effect, repeatable: true}
