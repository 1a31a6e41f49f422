/** The replicated state and its commands. */
package io.raceproof.controller.state;
