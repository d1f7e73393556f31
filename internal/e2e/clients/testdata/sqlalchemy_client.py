import enum
import os

import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

Tier = enum.Enum("Tier", ["floor", "balcony"])
Base = orm.declarative_base()


class Show(Base):
    __tablename__ = "shows"
    show_id = sa.Column(sa.Integer, primary_key=True)
    title = sa.Column(sa.String(40), unique=True, nullable=False, comment="As printed")
    details = sa.Column(postgresql.JSONB)
    created_at = sa.Column(sa.DateTime(timezone=True), server_default=sa.func.now())
    tickets = orm.relationship("Ticket", cascade="all, delete-orphan")


class Ticket(Base):
    __tablename__ = "tickets"
    __table_args__ = (sa.CheckConstraint("price >= 0", name="valid_price"),)
    ticket_id = sa.Column(sa.BigInteger, sa.Identity(), primary_key=True)
    show_id = sa.Column(sa.ForeignKey("shows.show_id", ondelete="CASCADE"), index=True)
    tier = sa.Column(sa.Enum(Tier))
    price = sa.Column(sa.Numeric(8, 2))


engine = sa.create_engine(os.environ["DATABASE_URL"].replace("postgres:", "postgresql+psycopg:", 1), pool_pre_ping=True)
Base.metadata.create_all(engine)
Base.metadata.create_all(engine)
assert engine.dialect.server_version_info[0] == 18

with orm.Session(engine) as session, session.begin():
    session.add_all(Show(title=title, details={"city": title}, tickets=[Ticket(tier=tier, price=5) for tier in Tier]) for title in "abc")
with orm.Session(engine.execution_options(isolation_level="SERIALIZABLE")) as session, session.begin():
    show = session.scalars(sa.select(Show).where(Show.details["city"].astext == "b").options(orm.selectinload(Show.tickets)).with_for_update()).one()
    assert {ticket.tier for ticket in show.tickets} == set(Tier)
    session.delete(show)
    session.execute(postgresql.insert(Show).values(title="a").on_conflict_do_update(index_elements=["title"], set_={"title": "z"}))
    totals = session.execute(sa.select(Show.title, sa.func.sum(Ticket.price)).join(Ticket).group_by(Show.title).order_by(Show.title))
    assert totals.all() == [("c", 10), ("z", 10)]

reflected = sa.MetaData()
reflected.reflect(engine)
assert sorted(reflected.tables) == ["seats", "shows", "tickets"]
tickets = reflected.tables["tickets"]
assert tickets.c.tier.type.enums == ["floor", "balcony"] and tickets.c.price.type.scale == 2 and tickets.c.ticket_id.identity
assert [(key.target_fullname, key.ondelete) for key in tickets.foreign_keys] == [("shows.show_id", "CASCADE")]
assert [index.name for index in tickets.indexes] == ["ix_tickets_show_id"]
assert {constraint.name for constraint in tickets.constraints} == {"tickets_pkey", "tickets_show_id_fkey", "valid_price"}
assert reflected.tables["shows"].c.title.comment == "As printed"
with engine.connect() as conn:
    assert conn.scalar(sa.select(sa.func.count()).select_from(reflected.tables["seats"])) == 30
Base.metadata.drop_all(engine)
assert sa.inspect(engine).get_table_names() == ["seats"]
