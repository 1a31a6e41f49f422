# Build in the unpacked release archive: docker build -f deploy/Dockerfile -t raceproof:0.1.0 .
# deploy/build-image builds the same image without a container engine.
FROM debian:bookworm-slim

COPY deploy/packages.txt /tmp/
RUN apt-get update \
 && xargs apt-get install -y --no-install-recommends </tmp/packages.txt \
 && rm -rf /var/lib/apt/lists/* \
 && useradd --uid 10001 --create-home raceproof \
 && install -d -o raceproof /var/lib/raceproof

COPY bin/raceproof /opt/raceproof/bin/
COPY bin/lib /opt/raceproof/bin/lib
COPY agent/target/raceproof-agent.jar /opt/raceproof/agent/target/
COPY server/target/raceproof-server.jar /opt/raceproof/server/target/
COPY server/target/lib /opt/raceproof/server/target/lib

ENV PATH=/opt/raceproof/bin:/usr/lib/postgresql/15/bin:$PATH
USER 10001
VOLUME /var/lib/raceproof
EXPOSE 7400 7450
ENTRYPOINT ["tini", "--", "raceproof"]
CMD ["--help"]
