package com.woodvale.spring;

import org.springframework.data.jpa.repository.JpaRepository;

interface DisabledRouteRepository extends JpaRepository<DisabledRoute, String> {}
