/** Client behaviours and their audits. */
package com.woodvale.scenario;
