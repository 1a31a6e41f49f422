/** The JSON mapping of messages and stored formats. */
package io.raceproof.protocol.json;
