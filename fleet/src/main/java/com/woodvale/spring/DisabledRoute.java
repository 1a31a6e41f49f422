package com.woodvale.spring;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;

/** A route that an operator has turned off. */
@Entity
class DisabledRoute {
  @Id String path = "";
}
