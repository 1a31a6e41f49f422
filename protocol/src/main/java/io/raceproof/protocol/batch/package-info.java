/** The batch format. */
package io.raceproof.protocol.batch;
