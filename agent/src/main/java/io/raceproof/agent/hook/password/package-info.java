/** Hooks for password encoders. */
package io.raceproof.agent.hook.password;
