DROP TABLE IF EXISTS auctions;
CREATE TABLE auctions (auction text PRIMARY KEY, leader text NOT NULL);
CREATE INDEX ON auctions (leader);
INSERT INTO auctions VALUES ('lot 1', '');
