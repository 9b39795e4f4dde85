# NULLS NOT DISTINCT is a key on expressions

Lago's schema has seven such indexes. A row with a NULL in its key conflicts with none, and the writer, bulk loads, the index and the
table check each rely on that. A flag on the key would have changed all four, and their lists of values could then hold NULLs.

Instead each part is put into an array of one element. Such an array is never NULL, and NULLs inside arrays are equal. So the key is an ordinary
one on expressions, and only error messages and `ON CONFLICT` look inside it.

The price: reads need a second, plain index; and an array column, a partitioned table or a foreign key cannot use such a key.

The first version enforced nothing. It wrapped the expressions but kept the columns' ids, which storage goes by. The first case against PostgreSQL showed it.
