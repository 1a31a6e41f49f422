/** Compares a recorded history with each promise. */
package io.raceproof.faulttest.check;
