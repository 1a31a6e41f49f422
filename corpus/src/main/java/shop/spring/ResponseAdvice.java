package shop.spring;

import java.util.Map;
import org.springframework.core.MethodParameter;
import org.springframework.dao.ConcurrencyFailureException;
import org.springframework.dao.DataIntegrityViolationException;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.MediaType;
import org.springframework.http.ResponseEntity;
import org.springframework.http.converter.HttpMessageConverter;
import org.springframework.http.server.ServerHttpRequest;
import org.springframework.http.server.ServerHttpResponse;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.RestControllerAdvice;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyAdvice;
import shop.Context;
import shop.Reply;
import shop.RequestIds;
import tools.jackson.databind.json.JsonMapper;

/** Renders a {@link Reply} and a rejection as the plain services do, and a conflict as 409. */
@RestControllerAdvice
class ResponseAdvice implements ResponseBodyAdvice<Object> {
  private final JsonMapper mapper;

  ResponseAdvice(JsonMapper mapper) {
    this.mapper = mapper;
  }

  @ExceptionHandler
  ResponseEntity<?> handleRejection(Context.RejectedException rejection) {
    return ResponseEntity.status(rejection.status).body(Map.of("error", rejection.getMessage()));
  }

  @ExceptionHandler({ConcurrencyFailureException.class, DataIntegrityViolationException.class})
  ResponseEntity<?> handleConflict() {
    return ResponseEntity.status(409).body(Map.of("error", "conflict"));
  }

  @Override
  public boolean supports(
      MethodParameter returnType, Class<? extends HttpMessageConverter<?>> converterType) {
    return true;
  }

  @Override
  public Object beforeBodyWrite(
      Object body,
      MethodParameter returnType,
      MediaType contentType,
      Class<? extends HttpMessageConverter<?>> converterType,
      ServerHttpRequest request,
      ServerHttpResponse response) {
    Object content = body;
    if (body instanceof Reply reply) {
      response.setStatusCode(HttpStatusCode.valueOf(reply.status()));
      content = reply.toEnvelope();
    }
    if (!RequestIds.ENABLED || !MediaType.APPLICATION_JSON.isCompatibleWith(contentType)) {
      return content;
    }
    return mapper.readTree(
        RequestIds.addRequestId(mapper.writeValueAsString(content), response.getHeaders()::set));
  }
}
