/** Binary encoding primitives. */
package io.raceproof.protocol.codec;
