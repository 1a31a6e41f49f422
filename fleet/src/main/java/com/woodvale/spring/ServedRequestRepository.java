package com.woodvale.spring;

import org.springframework.data.jpa.repository.JpaRepository;

interface ServedRequestRepository extends JpaRepository<ServedRequest, Long> {}
