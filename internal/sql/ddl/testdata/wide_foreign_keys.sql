CREATE TABLE prices (c0 int, c1 int, c2 int, c3 int, c4 int, c5 int, c6 int, c7 int, c8 int, c9 int, c10 int, c11 int, c12 int, c13 int, c14 int, c15 int, c16 int, c17 int, c18 int, c19 int, c20 int, c21 int, c22 int, c23 int, c24 int, c25 int, c26 int, c27 int, c28 int, c29 int, c30 int, c31 int, c32 int, c33 int, c34 int, c35 int, c36 int, c37 int, c38 int, c39 int, c40 int, c41 int, c42 int, c43 int, c44 int, c45 int, c46 int, c47 int, c48 int, c49 int, c50 int, c51 int, c52 int, c53 int, c54 int, c55 int, c56 int, c57 int, c58 int, c59 int, c60 int, c61 int, c62 int, c63 int, c64 int, c65 int, amount numeric UNIQUE, note int)
    CREATE TABLE
CREATE TABLE tickets (c0 int, c1 int, c2 int, c3 int, c4 int, c5 int, c6 int, c7 int, c8 int, c9 int, c10 int, c11 int, c12 int, c13 int, c14 int, c15 int, c16 int, c17 int, c18 int, c19 int, c20 int, c21 int, c22 int, c23 int, c24 int, c25 int, c26 int, c27 int, c28 int, c29 int, c30 int, c31 int, c32 int, c33 int, c34 int, c35 int, c36 int, c37 int, c38 int, c39 int, c40 int, c41 int, c42 int, c43 int, c44 int, c45 int, c46 int, c47 int, c48 int, c49 int, c50 int, c51 int, c52 int, c53 int, c54 int, c55 int, c56 int, c57 int, c58 int, c59 int, c60 int, c61 int, c62 int, c63 int, c64 int, c65 int, amount numeric, note int)
    CREATE TABLE
INSERT INTO prices (amount) VALUES (1.0)
    INSERT 0 1
INSERT INTO tickets (amount) VALUES (1.0), (2)
    INSERT 0 2
ALTER TABLE tickets ADD FOREIGN KEY (amount) REFERENCES prices (amount) ON UPDATE CASCADE NOT VALID
    ALTER TABLE
UPDATE tickets SET note = 1
    UPDATE 2
UPDATE tickets SET amount = 3 WHERE amount = 2
    error 23503
    insert or update on table "tickets" violates foreign key constraint "tickets_amount_fkey" / Key (amount)=(3) is not present in table "prices".
UPDATE prices SET note = 1
    UPDATE 1
UPDATE prices SET amount = 1.00
    UPDATE 1
SELECT amount FROM tickets ORDER BY 1
    1.00
    2
