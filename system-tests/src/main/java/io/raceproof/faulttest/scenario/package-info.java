/** Fault schedules. */
package io.raceproof.faulttest.scenario;
