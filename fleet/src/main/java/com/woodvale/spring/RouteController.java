package com.woodvale.spring;

import com.woodvale.util.Document;
import com.woodvale.util.Http;
import jakarta.servlet.http.HttpServletRequest;
import org.springframework.http.MediaType;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/** Reads the route's settings and logs the request through JPA, around the route's own handler. */
@RestController
class RouteController {
  private final Http.Router router;
  private final DisabledRouteRepository disabledRoutes;
  private final ServedRequestRepository servedRequests;

  RouteController(
      Http.Router router,
      DisabledRouteRepository disabledRoutes,
      ServedRequestRepository servedRequests) {
    this.router = router;
    this.disabledRoutes = disabledRoutes;
    this.servedRequests = servedRequests;
  }

  @PostMapping("/**")
  ResponseEntity<String> handleRequest(HttpServletRequest request, @RequestBody String body) {
    String path = request.getRequestURI();
    Http.Response response =
        disabledRoutes.findById(path).isPresent()
            ? new Http.Response(404, Document.refuse("route " + path + " is disabled"))
            : router.routeRequest(path, Document.parse(body));
    servedRequests.save(new ServedRequest(path));
    return ResponseEntity.status(response.status())
        .contentType(MediaType.APPLICATION_JSON)
        .body(response.body().toString());
  }
}
