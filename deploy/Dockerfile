# Build in the unpacked release archive: docker build -f deploy/Dockerfile -t raceproof:0.1.0 .
FROM debian:bookworm-slim

RUN apt-get update \
 && apt-get install -y --no-install-recommends \
      bubblewrap curl iproute2 jq openjdk-17-jre-headless redis-server tini \
 && rm -rf /var/lib/apt/lists/* \
 && useradd --uid 10001 --create-home raceproof \
 && install -d -o raceproof /var/lib/raceproof

COPY bin/raceproof /opt/raceproof/bin/
COPY bin/lib /opt/raceproof/bin/lib
COPY agent/target/raceproof-agent.jar /opt/raceproof/agent/target/
COPY server/target/raceproof-server.jar /opt/raceproof/server/target/
COPY server/target/lib /opt/raceproof/server/target/lib

ENV PATH=/opt/raceproof/bin:$PATH
USER 10001
VOLUME /var/lib/raceproof
EXPOSE 7400 7450
ENTRYPOINT ["tini", "--", "raceproof"]
CMD ["--help"]
