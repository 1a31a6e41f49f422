/** The third party that the fleet calls. */
package com.woodvale.gateway;
