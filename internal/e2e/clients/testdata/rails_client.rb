require "active_record"
require "active_record/fixtures"
require "stringio"

ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))
ActiveRecord::Migration.verbose = false
connection = ActiveRecord::Base.connection

class CreateShop < ActiveRecord::Migration[6.1]
  def change
    enable_extension "citext"
    enable_extension "pgcrypto"
    create_table :shows do |t|
      t.citext :title, null: false, index: { unique: true }
      t.integer :available, null: false, default: 0
      t.interval :duration
      t.jsonb :details, default: {}
      t.timestamps
      t.check_constraint "available >= 0", name: "not_oversold"
    end
    create_table :orders, id: :uuid do |t|
      t.references :show, null: false, foreign_key: true
      t.decimal :price, precision: 8, scale: 2
      t.string :seats, array: true, default: []
      t.string :obsolete
    end
    remove_column :orders, :obsolete, :string
  end
end

class Show < ActiveRecord::Base
  has_many :orders
end

class Order < ActiveRecord::Base
  belongs_to :show
end

CreateShop.migrate(:up)
puts ActiveRecord::SchemaDumper.dump(connection, StringIO.new).string

id = Show.create!(title: "Opening", available: 10, duration: 2.hours + 30.minutes).id
Array.new(4) do
  Thread.new do
    5.times do
      Show.transaction do
        show = Show.lock.find(id)
        next if show.available.zero?

        show.update!(available: show.available - 1)
        show.orders.create!(price: "12.50", seats: ["A1"])
      end
    end
  end
end.each(&:join)
p Show.joins(:orders).where(title: "OPENING").group(:title, :available).sum(:price), Show.first.duration.iso8601

# Fixtures are loaded with the foreign keys disabled, children first.
connection.insert_fixtures_set(
  { "orders" => [{ "show_id" => 7 }], "shows" => [{ "id" => 7, "title" => "Fixture", "created_at" => Time.now, "updated_at" => Time.now }] }, %w[shows orders]
)
connection.reset_pk_sequence!("shows")
p Order.includes(:show).map { |order| order.show.title }, Show.create!(title: "Next").id
CreateShop.migrate(:down)
p connection.tables.sort
