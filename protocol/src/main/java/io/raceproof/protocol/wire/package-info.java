/** Frames between emitters and collectors. */
package io.raceproof.protocol.wire;
