/** Set 5: the persistence and response idioms of Spring, JPA and MyBatis applications. */
package shop.set5;
