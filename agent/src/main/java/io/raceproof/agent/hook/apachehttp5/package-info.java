/** Hooks for Apache HttpClient 5. */
package io.raceproof.agent.hook.apachehttp5;
