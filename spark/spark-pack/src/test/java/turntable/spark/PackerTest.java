package turntable.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.sql.pack.FixedZone;
import turntable.sql.pack.TypeLabel;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

class PackerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      quoteCharacter = '~',
      textBlock =
          """
          numeric   : -Infinity;-1e50;-10.5;-10;-10.0;-9.99;-0.001;0;0.000;1e-50;0.1;0.10;0.11;1;10;1e50;Infinity;NaN
          interval  : ~-1 mon;-30 days;-00:00:01;0;1 day -24:00;23:59;1 day;24:00;1 mon -1 day~
          bpchar    : ~;a;a  ;A;a b;é;😀;ｱ~
          char      : ~;A;z;\\200;\\377~
          float8[]  : {};{-Infinity};{-1.5};{-0};{0};{0,1};{{0},{1}};{{0,1}};{NaN};{NULL}
          numeric[] : {1.0,2};{1,2.00};{1};{1,NULL};{NULL,1}
          jsonb     : ~[];null;"a";"b";-1;1.0;1;false;true;[1];[[]];[1,2];{};{"a":1};{"b":0};{"aa":1.50,"b":[]}~
          """)
  void packedValuesKeepTheirTextAndTheirOrder(String label, String texts) {
    SqlType type = TypeLabel.parse(label);
    TypeCodec codec = Types.codec(type);
    List<Object> values =
        Stream.of(texts.split(";", -1)).map(text -> codec.fromText(text, FixedZone.UTC)).toList();
    for (Object left : values) {
      String packed = Packer.pack(left, type);
      assertThat(codec.toText(Unpacker.unpack(packed).value(), FixedZone.UTC))
          .isEqualTo(codec.toText(left, FixedZone.UTC));
      for (Object right : values) {
        assertThat(Integer.signum(packed.compareToIgnoreCase(Packer.pack(right, type))))
            .as("%s against %s", left, right)
            .isEqualTo(Integer.signum(codec.compare(left, right)));
      }
    }
  }
}
