/** Serves a process's routes with Spring Boot, Spring MVC and Spring Data JPA. */
package com.woodvale.spring;
