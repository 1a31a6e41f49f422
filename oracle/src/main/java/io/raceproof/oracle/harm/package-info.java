/** The kinds of evidence that confirm a harm. */
package io.raceproof.oracle.harm;
