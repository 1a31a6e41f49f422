/** Hooks for Apache HttpClient 4. */
package io.raceproof.agent.hook.apachehttp4;
