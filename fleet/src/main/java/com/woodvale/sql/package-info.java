/** SQL access for the fleet's services. */
package com.woodvale.sql;
