/** Parses Java serialization without loading classes. */
package io.raceproof.payload.serial;
