package io.raceproof.collector.ingest;

import io.raceproof.protocol.cluster.CollectorStatus;

/** Why a collector does not store a batch. The emitter keeps the batch and sends it again. */
public enum Refusal {
  INACTIVE("the collector is starting, draining or not in the cluster map"),
  NO_PEER("no collector in another failure domain can store the second copy"),
  LOG_FULL("the log has reached its size limit, or its disk is full"),
  OVERLOADED(CollectorStatus.Ingestion.OVERLOAD_REASON);

  private final String description;

  Refusal(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
