/** Recognizes personal data by its shape, and derives tokens that keep format and equality. */
package io.raceproof.payload.token;
