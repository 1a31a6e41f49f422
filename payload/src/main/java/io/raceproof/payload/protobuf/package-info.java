/** Protocol Buffers and gRPC framing. */
package io.raceproof.payload.protobuf;
