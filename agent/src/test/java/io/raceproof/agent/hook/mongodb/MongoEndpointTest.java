package io.raceproof.agent.hook.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ServerAddress;
import com.mongodb.connection.ServerConnectionState;
import com.mongodb.connection.ServerDescription;
import com.mongodb.connection.ServerType;
import io.raceproof.testsupport.KnownBug;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MongoEndpointTest {
  @Test
  void membersOfOneSetShareAnIdentity() {
    assertThat(findIdentity("a:27017", "a:27017", "b:27017"))
        .isEqualTo(findIdentity("b:27017", "a:27017", "b:27017"))
        .isNotEqualTo(findIdentity("c:27017", "c:27017", "d:27017"));
  }

  @Test
  @KnownBug("changed-members")
  void serverKeepsItsIdentityWhenItsSetGainsAMember() {
    assertThat(findIdentity("a:27017", "a:27017", "b:27017"))
        .isEqualTo(findIdentity("a:27017", "a:27017", "b:27017", "c:27017"));
  }

  private static String findIdentity(String address, String... members) {
    return MongoEndpoint.findIdentity(
        ServerDescription.builder()
            .address(new ServerAddress(address))
            .state(ServerConnectionState.CONNECTED)
            .type(ServerType.REPLICA_SET_PRIMARY)
            .setName("shop")
            .hosts(Set.of(members))
            .build(),
        address);
  }
}
