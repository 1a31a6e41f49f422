package io.raceproof.protocol.status;

/**
 * The replay queue.
 *
 * @param waiting queued candidates, and accepted witnesses that collectors are assembling
 * @param rejectedProofs completed replays whose proof the checker rejected; each is a product fault
 * @param deferred untested classes that wait on collectors for capacity in the queue
 * @param shed untested classes whose witnesses expired, or were dropped by a collector
 * @param evicted signatures whose verdicts were removed to keep the controller's state bounded
 * @param evictedUndecided those of them that were incomplete or inconclusive
 */
public record ReplayQueueStatus(
    int waiting,
    int running,
    long completed,
    long rejectedProofs,
    int deferred,
    long shed,
    int slots,
    long oldestWaitingSeconds,
    long evicted,
    long evictedUndecided) {}
