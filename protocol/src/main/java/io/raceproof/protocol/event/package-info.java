/** The event model. */
package io.raceproof.protocol.event;
