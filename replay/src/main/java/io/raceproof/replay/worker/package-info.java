/** Leases replay jobs and supervises sandbox hosts. */
package io.raceproof.replay.worker;
