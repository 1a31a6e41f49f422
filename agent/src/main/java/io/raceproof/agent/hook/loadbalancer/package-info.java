/** Hooks for client-side load balancers. */
package io.raceproof.agent.hook.loadbalancer;
