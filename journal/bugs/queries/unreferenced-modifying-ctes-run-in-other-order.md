# Unread data-modifying WITH queries run in another order

Found by an independent tester (a model). `WITH a AS (UPDATE holds ...), b AS (DELETE FROM holds) SELECT 1` keeps the row; PostgreSQL deletes it.

**Cause.** Spate finishes such queries first to last, and PostgreSQL last to first.

**Not changed.** PostgreSQL's manual ("Data-Modifying Statements in WITH") calls the order unpredictable, and two changes of one row in one statement not supported. Reversing it would break statements that delete a key and then insert it, which succeed in the released versions.

**Test.** `TestUnreadModifyingQueriesRunFirstToLast`.
