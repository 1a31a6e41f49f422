package io.raceproof.protocol.status;

/**
 * The replay queue.
 *
 * @param waiting queued candidates, and accepted witnesses that collectors are assembling
 * @param shed offers of untested classes that the current leader refused because the queue was full
 */
public record ReplayQueueStatus(
    int waiting, int running, long completed, long shed, int slots, long oldestWaitingSeconds) {}
