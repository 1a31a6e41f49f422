services:
  gift-cards:
    command: [java, -jar, target/gift-cards.jar]
    env: {PORT: "8080", REDIS_ADDR: "127.0.0.1:6390"}
    port: 8080
