# An update's earlier rows stay unlocked while its function waits

Found by a model developer, from a lead.

**Open,** with no test. It was reproduced, and no fix has been tried.

**Shows.** PostgreSQL locks and changes each row before it computes the next. Here an earlier row is still free while a later row's function waits.
