package io.raceproof.protocol.event;

/**
 * The circumstances in which a task performed an operation.
 *
 * @param rootEndpointId hash of the root entry's service and endpoint, which tells apart the flows
 *     that share a downstream site
 * @param detached whether no caller waits for the operation: it belongs to a delivery, a job or
 *     work after the response
 * @param lockDigest digest of the key patterns of the locks held; 0 for none
 * @param clockUncertaintyMicros bound on the error of the event's times against cluster time
 */
public record TaskState(
    int rootEndpointId, boolean detached, int lockDigest, int clockUncertaintyMicros) {}
