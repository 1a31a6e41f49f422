/** Hooks for gRPC. */
package io.raceproof.agent.hook.grpc;
