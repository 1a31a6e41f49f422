/** Decodes and renders bodies and stored values. */
package io.raceproof.payload;
