-- Calls to another node that a cache can save: the check of a foreign key, and a second locking read of one row.
DROP TABLE IF EXISTS visits, venues, wallets, tills CASCADE;
CREATE TABLE venues (id int PRIMARY KEY);
CREATE TABLE visits (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), venue_id int REFERENCES venues);
CREATE TABLE wallets (id int PRIMARY KEY, balance bigint);
CREATE TABLE tills (id int PRIMARY KEY, balance bigint);
INSERT INTO venues VALUES (1);
INSERT INTO wallets VALUES (1, 0);
INSERT INTO tills VALUES (1, 0);

CREATE OR REPLACE FUNCTION transfer_cent() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    wallet_balance bigint;
    till_balance bigint;
BEGIN
    SELECT balance INTO wallet_balance FROM wallets WHERE id = 1 FOR UPDATE;
    SELECT balance INTO till_balance FROM tills WHERE id = 1 FOR UPDATE;
    UPDATE wallets SET balance = wallet_balance - 1 WHERE id = 1;
    UPDATE tills SET balance = till_balance + 1 WHERE id = 1;
END $$;
