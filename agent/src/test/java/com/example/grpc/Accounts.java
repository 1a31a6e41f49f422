package com.example.grpc;

import com.google.protobuf.Any;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.TextFormat;
import com.google.protobuf.Timestamp;
import java.io.IOException;

/** A message type with a field of each kind, built without a code generator. */
public final class Accounts {
  private static final String FILE =
      """
      name: 'accounts.proto' syntax: 'proto3' dependency: 'google/protobuf/timestamp.proto'
      dependency: 'google/protobuf/any.proto' dependency: 'google/protobuf/struct.proto'
      message_type {
        name: 'Profile'
        field { name: 'attributes' number: 1 type_name: 'google.protobuf.Struct' }
        field { name: 'card_numbers' number: 2 type: TYPE_INT64 label: LABEL_REPEATED }
        field { name: 'phones' number: 3 type: TYPE_FIXED64 label: LABEL_REPEATED }
        field { name: 'pin' number: 4 type: TYPE_FLOAT }
        field { name: 'recovery_codes' number: 5 type: TYPE_SINT32 label: LABEL_REPEATED }
        field { name: 'date_of_birth' number: 6 type_name: 'Profile' }
        field { name: 'birthday' number: 7 type_name: 'google.protobuf.Timestamp' }
        field { name: 'year' number: 8 type: TYPE_INT32 }
        field { name: 'month' number: 9 type: TYPE_INT32 }
        field { name: 'day' number: 10 type: TYPE_INT32 }
      }
      enum_type { name: 'State' value { name: 'OPEN' number: 0 } value { name: 'CLOSED' number: 1 } }
      message_type {
        name: 'Account'
        field { name: 'name' number: 1 type: TYPE_STRING }
        field { name: 'password' number: 2 type: TYPE_STRING }
        field { name: 'state' number: 3 type: TYPE_ENUM type_name: 'State' }
        field { name: 'active' number: 4 type: TYPE_BOOL }
        field { name: 'note' number: 5 type: TYPE_STRING }
        field { name: 'cvv' number: 6 type: TYPE_INT32 }
        field { name: 'balance' number: 7 type: TYPE_SINT64 }
        field { name: 'rates' number: 8 type: TYPE_DOUBLE label: LABEL_REPEATED }
        field { name: 'parent' number: 9 type: TYPE_MESSAGE type_name: 'Account' }
        field { name: 'tags' number: 10 type: TYPE_MESSAGE type_name: 'TagsEntry' label: LABEL_REPEATED }
        field { name: 'opened' number: 11 type: TYPE_MESSAGE type_name: 'google.protobuf.Timestamp' }
        field { name: 'details' number: 12 type: TYPE_MESSAGE type_name: 'google.protobuf.Any' }
        nested_type {
          name: 'TagsEntry' options { map_entry: true }
          field { name: 'key' number: 1 type: TYPE_STRING }
          field { name: 'value' number: 2 type: TYPE_STRING }
        }
      }
      """;

  public static final Message PROTOTYPE = createPrototype();

  private Accounts() {}

  public static Message parseAccount(String text) throws IOException {
    Message.Builder builder = PROTOTYPE.toBuilder();
    TextFormat.merge(text, builder);
    return builder.build();
  }

  private static Message createPrototype() {
    try {
      FileDescriptor file =
          FileDescriptor.buildFrom(
              TextFormat.parse(FILE, FileDescriptorProto.class),
              new FileDescriptor[] {
                Timestamp.getDescriptor().getFile(),
                Any.getDescriptor().getFile(),
                Struct.getDescriptor().getFile()
              });
      return DynamicMessage.getDefaultInstance(file.findMessageTypeByName("Account"));
    } catch (IOException | DescriptorValidationException e) {
      throw new IllegalStateException(e);
    }
  }
}
