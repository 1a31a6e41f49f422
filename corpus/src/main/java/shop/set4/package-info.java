/** Set 4: client workflows, queues, jobs, asynchronous tasks and calls across services. */
package shop.set4;
