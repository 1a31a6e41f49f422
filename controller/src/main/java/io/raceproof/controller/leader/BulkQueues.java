package io.raceproof.controller.leader;

/**
 * The queues of the requests whose number grows with the fleet's traffic. Together they hold at
 * most 199 of the API's 250 threads.
 *
 * @param likelyBugs candidates that need not wait behind the others, while this queue has room
 */
public record BulkQueues(
    RequestQueue candidates,
    RequestQueue likelyBugs,
    RequestQueue offers,
    RequestQueue readerSites) {
  static BulkQueues create() {
    // A candidate mostly waits for disks, and one Raft entry commits several.
    int candidateCount = Math.max(8, Math.min(24, 2 * Runtime.getRuntime().availableProcessors()));
    return new BulkQueues(
        new RequestQueue("candidates", candidateCount, 64),
        new RequestQueue("likely bugs", 4, 8),
        new RequestQueue("offers", 2, 64),
        new RequestQueue("reader sites", 1, 32));
  }
}
