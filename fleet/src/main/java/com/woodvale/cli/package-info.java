/** The fleet's commands. */
package com.woodvale.cli;
