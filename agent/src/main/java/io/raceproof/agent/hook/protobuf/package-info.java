/** Notes the Protocol Buffers types that a process loads, which name the fields in an Any. */
package io.raceproof.agent.hook.protobuf;
