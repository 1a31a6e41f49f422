/** Buffers, batches and sends a process's events. */
package io.raceproof.emitter;
